# One bust ended a query whose step was longer than the relay's retention

- **Found by** the project's own list of known issues. An independent model tester showed it on the real programs.
- **How it showed.** `WINDOW 1s EVERY 50s` ended with `history_gone` at a relay that keeps summaries for 10 s.
- **Cause.** A result tells of every amendment in its step, and a notice was stored only in the file of its page.
- **Fix.** When a page under 27 hours old expires, a node stores its notices in a file of their own. Each is checked against its signed log when it is read, since the file may be of another history. A first fix kept them in memory, and a restart lost them.
- **Test.** `a_result_tells_of_an_amendment_whose_page_has_expired` and `a_restarted_relay_tells_of_an_amendment_whose_page_has_expired` in core/tests/proofs/amendments/masses.rs.
- **Cost.** With a retention under 27 hours, one synced file for each page that has amendments.

**What remains.** A relay that never had the page, or whose disk was short, lacks the notice. It then refuses a new subscription too, and the archive serves both. The default retention is longer than any step.
