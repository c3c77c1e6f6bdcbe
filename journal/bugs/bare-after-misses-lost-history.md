# A bare `--after` was never told of lost history

- **Found by** an independent model tester of the known issues.
- **How it showed.** A count went from 10 to 0 with no event.
- **Cause.** An epoch with no history got no mark.
- **Fix.** It gets a mark of any timeline, which counts as lost if it lies within a stop of the exchange. Refusing it would have broken running scripts, and reading it as timeline 0 would have raised an alarm at every restart after a recovery.
- **Test.** `a_place_that_names_no_history_is_told_of_any_loss_and_of_nothing_once_it_is_past_the_stop` in core/tests/proofs/forks.rs.
- **Cost.** Such a reader also gets `rewritten` if its last result lies within a plain stop.
