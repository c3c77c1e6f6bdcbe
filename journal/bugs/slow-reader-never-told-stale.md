# An application that lags gets no `stale` event

- **Found by** an independent model tester of the last fixes.
- **How it showed.** A reader took 0.15 s for each of ten results a second. After 25 s they were 14.6 s old and said `fresh: false`, and no `stale` had come. So it is in 0.2.0, where a resumed run got one from the [false alarm at its start](resume-stale-before-first-bound.md).
- **Cause.** The timer follows the results that have been verified, and the relay is on time.
- **Open.** One `stale` at the first old result that is taken would come in every replay too, which is that false alarm again. Not built.
- **Test.** The expected failure in core/tests/proofs/backlogs.rs.
