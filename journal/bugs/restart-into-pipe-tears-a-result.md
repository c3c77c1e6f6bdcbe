# A restart into the same pipe lost a result

- **Found by** an independent model tester of the known issues.
- **How it showed.** The new run's first line was appended to a torn one, so the reader skipped 2,000 trades.
- **Cause.** Nothing ended the torn line. An earlier fix and its test had been deleted with the code for cursors into pipes.
- **Fix.** A run that may follow a torn line first prints a `started` event. A bare line end would break readers that parse every line, and would make a torn number look whole.
- **Test.** `a_run_does_not_lose_its_first_result_to_a_line_that_the_last_left_torn_in_a_pipe` in cli/tests/commands/outputs.rs.
- **Cost.** Readers of a pipe see one more event.
