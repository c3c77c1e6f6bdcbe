# A reader that resumed in an outage was never told `stale`

- **Found by** an independent model tester of `serve`.
- **How it showed.** It got only heartbeats, which under `ON CHANGE` mean no change.
- **Cause.** Any result ended the subscription's staleness, even an old one.
- **Fix.** Only a fresh result does. While the next is overdue, the notice is repeated each second for those who have joined.
- **Test.** `a_reader_that_resumes_after_old_results_in_an_outage_is_told_that_it_is_stale` in cli/tests/commands/serve/sharing.rs.
- **What failed.** Two forms of the test relied on epochs waiting in a paused relay's socket. One passed without the fix, and the other hung. The server is now paused while the relay gets them.
- **Cost.** None.
