# An answered `DURING` query made every restart fail

- **Found by** an independent tester of the clients, a model.
- **How it showed.** `watch --cursor` exited with 2, and its live queries never resumed.
- **Cause.** The place after its one result was refused as a start.
- **Fix.** It takes its number and gives no event, in all four clients. `watch` says so on standard error.
- **Test.** `an_interval_that_has_had_its_result_is_passed_over_and_keeps_its_number` in `crates/cli/tests/commands/outputs.rs`.
- **Cost.** None.
