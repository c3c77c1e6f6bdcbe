# A recording of 8 MB made `verify` run out of memory

- **Found by** an independent model tester of the clients.
- **How it showed.** Two million four-byte frames behind a result of `ALIGNED TO` took over 1.5 GiB.
- **Cause.** Each waiting step had a keyring of its own, and nothing bounded their number.
- **Fix.** Steps share the keys and the anchor until those change, and a query may have 1,048,576 waiting.
- **Test.** `only_so_many_steps_wait_for_their_result` in core/tests/proofs/recordings/splices.rs.
- **Cost.** None for a recording that a subscriber made.
