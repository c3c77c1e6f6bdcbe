# An `--after` between two results skipped a bar or a bust

- **Found by** an independent model tester of `serve`, and another of the known issues.
- **How it showed.** With `ALIGNED` the next bar was skipped. With a time of day, a bust from before the epoch was never told.
- **Cause.** The epoch was taken for a result: a step was added to it, or it passed for a result under other zone rules.
- **Fix.** `Cursor::place_after_kept` takes it back to the last result by then.
- **Test.** `an_epoch_between_two_results_stands_for_the_earlier` in client/tests/cursor_file.rs.
- **Cost.** If a zone's rules really have changed under `--after`, the next result can tell of amendments and trades again. A cursor keeps its own last epoch, and is exact.
