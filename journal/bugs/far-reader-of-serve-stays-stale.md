# A prompt reader of `serve` on a far path stayed stale

- **Found by** an independent model tester of the fixes for slow readers, which had caused it.
- **How it showed.** At a round trip of 600 ms, 8 of 8 readers got every result 1.6 s old and not fresh.
- **Cause.** The time that a write had waited was taken for the time that the reader needs for each, so too few writes were let on their way.
- **Fix.** The reader's pace is at most the time between its last two reads. All 8 then got fresh results 0.3 s old, and the tester's slow reader still got no old result as fresh.
- **Test.** `a_far_reader_is_not_taken_for_a_slow_one` in `crates/ops/src/backlog.rs`.
