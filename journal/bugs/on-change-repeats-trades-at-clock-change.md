# `SELECT * … ON CHANGE` gave its window again when the clocks changed

- **Found by** an independent model tester of the clients.
- **How it showed.** The guide's database had each of three trades twice.
- **Cause.** A whole window counted as repeated only if it came at the place's very epoch, and held-back results had not moved the place.
- **Fix.** With `ON CHANGE` it may come at any later epoch.
- **Test.** `a_window_that_begins_anew_after_results_that_were_held_back_repeats_its_trades` in core/tests/proofs/on_change.rs.
- **Cost.** None.
