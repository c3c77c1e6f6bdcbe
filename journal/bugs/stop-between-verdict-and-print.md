# Open: a process that is stopped after its verdict still prints `fresh`

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** `watch` was stopped for 3 s on its way into the write.
- **Cause.** No check can be the same step as the write. A run that is stopped there and one that is not have read the same clocks.
- **Fix.** None is possible. The verdict comes last, after every write to the cursor and the recording, and after [any wait for the reader](results-age-in-a-pipe-or-socket.md). The manual points readers to `end_ns` and `is_fresh`.
- **Test.** audit/scenes/failing/stop_between_verdict_and_print.py, which is expected to fail.
- **Cost.** None.
