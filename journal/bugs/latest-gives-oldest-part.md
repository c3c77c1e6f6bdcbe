# `latest()` gave an interval's first part, and `--from` was ignored

- **Found by** an independent model tester of the clients.
- **How it showed.** With the iteration at epoch 35, both began at epoch 5.
- **Cause.** Every interval was anchored at epoch 0.
- **Fix.** `Timetable::start` says what each start means. Only an interval with one result ignores it.
- **Test.** `the_newest_result_of_an_interval_in_parts_is_the_last_that_has_ended` in core/tests/proofs/verifier.rs, and `a_start_chooses_among_an_intervals_parts_and_never_skips_its_only_result` in client/tests/cursor_file.rs.
- **Cost.** None.
