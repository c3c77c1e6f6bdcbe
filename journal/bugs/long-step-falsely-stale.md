# A step of over four minutes was falsely marked stale

- **Found by** an independent tester of the clients, a model.
- **How it showed.** `EVERY 10m` beside another query turned stale after 240 s.
- **Cause.** A fresh result's life was capped by the bound of that moment, and never renewed.
- **Fix.** It is worked out again whenever the bound moves.
- **Test.** `a_step_that_outlasts_the_bound_turns_stale_only_when_its_result_is_overdue` in `crates/core/tests/proofs/freshness.rs`.
- **Cost.** None.
