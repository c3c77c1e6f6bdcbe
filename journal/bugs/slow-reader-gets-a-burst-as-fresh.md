# A slow reader got a burst of results as fresh, and a late one stayed stale

- **Found by** an independent model tester of [the fix for results that age in a pipe](results-age-in-a-pipe-or-socket.md).
- **How it showed.** A reader that took 0.4 s for each result read some of 6.4 s as fresh. A reader that had been 4 s late got its next result as stale, 16 s later.
- **Cause.** Held results were released together, each judged as if it were next. And the last wait changed only at another read.
- **Fix.** A result is held while the bytes ahead of it would age it, at the pace of the last read. A wait is forgotten once the line has been empty for as long.
- **Test.** `a_reader_that_takes_one_result_at_a_time_has_no_fresh_ones_queued_up` and the next, in cli/tests/commands/lagging.rs.
- **Not taken.** Marking such a result as not fresh at once. One short line that a quick reader left for a moment would give a pace that spoils a whole large burst.
- **Cost.** `serve` writes single events to a reader that lags.
