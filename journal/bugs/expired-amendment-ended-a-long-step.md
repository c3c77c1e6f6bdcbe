# One bust ended a query whose step was longer than the relay's retention

- **Found by** the project's own list of known issues. An independent model tester showed it on the real programs.
- **How it showed.** `WINDOW 1s EVERY 50s` ended with `history_gone` at a relay that keeps summaries for 10 s.
- **Cause.** A result tells of every amendment in its step, and a notice was stored only in the file of its page.
- **Fix.** A node also keeps the newest notices in memory, for up to 4,096 pages and 32 MiB, and reads those when the file has expired.
- **Test.** `a_result_tells_of_an_amendment_whose_page_has_expired` in core/tests/proofs/amendments/masses.rs.
- **Cost.** Up to 32 MiB of memory at each node.

**What remains.** A relay that restarts after the file has expired, or that joins later, lacks the notice. It then refuses a new subscription too, and the archive serves both. The default retention is longer than any step.
