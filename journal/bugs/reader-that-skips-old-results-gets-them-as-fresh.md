# A reader that acted only on fresh results got half of them 3 to 12 s old

- **Found by** an independent model tester of the clients.
- **How it showed.** The reader took 0.7 s over each fresh result and skipped the others, through a pipe or from `serve`. With four queries, a result that said `fresh` was 35 s old.
- **Cause.** The reader's pace was that of [its last read](slow-reader-gets-a-burst-as-fresh.md). One that had just skipped some lines looked quick, and got all that had been held back.
- **Fix.** `Effort` times the fresh results alone, keeps the slowest recent time, and forgets it by results and not by the clock. Only a reader that leaves bytes behind is timed, since one that polls would otherwise look slow for good.
  A late reader also gets at most twice as many fresh results at once as it has ever taken, which covers the time before it has shown its pace.
- **Test.** `a_reader_that_was_slow_over_a_fresh_result_is_still_so_after_it_has_skipped_others` in `crates/ops/src/backlog.rs`, and the tests in `effort.rs` beside it.
- **What failed.** Keeping 90% of the pace after each result let a reader that takes 0.15 s get results of 2.4 s. It keeps 95%.
- **Not covered.** A Unix socket's count includes overhead, and another machine's shows nothing of its reader. The first was right in the runs below without this fix.

These are single runs of 40 s on two cores. Each cell is the age of the oldest result that said `fresh`, through a pipe and from `serve`.

| Seconds for each fresh result | Before | After |
|---|---|---|
| 0.7 | 11.3, 9.5 | 1.9, 1.8 |
| 1.2 | 20.2, 9.4 | 1.6, 1.7 |
| 0.05 twice and 0.6 three times, in turn | 3.4, 5.4 | 2.1, 1.7 |
| 0.7, with four queries | 35.1 | 2.1 |
| 0.15 | 1.9, 1.6 | 2.0, 2.3 |

**Cost.** The last row is worse, for no known reason. A reader that polls every 1.5 s got 351 of 392 results as fresh, against 380. Those that poll every 0.2 or 0.5 s, and prompt ones, lost none.
