# A reader of `SELECT *` that had fallen behind never caught up

- **Found by** an independent model tester of `serve`.
- **How it showed.** At four times the feed's rate it stayed 31 s behind, and got the whole window 27 times in 90 s.
- **Cause.** Its replay was merged into the live log at that log's oldest entry, which was gone by the time the reader got there.
- **Fix.** Two subscriptions merge only when they have the same last result, and the fastest reader of each has sent it.
- **Test.** `a_reader_that_is_slow_over_its_replays_first_window_needs_no_second` in cli/tests/commands/serve/sharing.rs.
- **What failed.** Asking that of the merging side alone. The live subscription then merged into the replay, and its quick reader pushed the slow one out.
- **Cost.** A slow reader keeps its subscription until it has caught up.
