# A receipt that was cut short verified

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Without its last 4 bytes it exited with 0 and gave no result. Python's `query` left such a file after a timeout, and could then not be
  repeated.
- **Cause.** Nothing required a result.
- **Fix.** A recording with no result fails, and so does a part that names only fixed intervals and lacks one's result. An interval beside sliding queries may
  still be open, so stored recordings of such runs verify as before. Nothing but the header is written before the first result.
- **Test.** The test of joined receipts in `verify.rs`, "a receipt that is cut anywhere is refused" in `js/test/resume.test.js`, and one of a timeout in
  `python/tests/test_mishaps.py`.
- **Cost.** A recording that was stopped before its first result now exits with 1.
