# A result that was cut short in a pipe swallowed its repeat

- **Found by** an independent model tester of subscribers.
- **How it showed.** A loop of `watch --cursor` fed one reader. A signal came while a board of 3,000 symbols was half written, and the next run went on in that line.
- **Cause.** A write of more than the pipe holds waits for the reader, and only in a file was an open line ended.
- **Fix.** The pipe is widened to the result, so the write never waits. Where it cannot be, the cursor names the pipe during the write, and a next run into that pipe ends the line with `#torn`. A bare line end could make a cut number look whole.
- **Test.** `a_long_result_comes_whole_after_a_kill_into_the_pipe_that_was_getting_it` in cli/tests/commands/pipes.rs.
- **Cost.** Two small writes for each result that does not fit.
