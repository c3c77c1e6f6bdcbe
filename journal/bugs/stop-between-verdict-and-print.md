# Open: a result that is held up after its verdict is still marked fresh

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** `watch` was stopped for 3 s on its way into the write.
- **Cause.** No check can be the same step as the write, and a pipe can hold the line for any time after it.
- **Fix.** None is possible. The verdict comes last, after every write to the cursor and the recording. The manual points readers to `end_ns` and `is_fresh`.
- **Test.** `known_issue_a_result_that_is_held_up_after_its_verdict_is_still_marked_fresh` in `crates/cli/tests/commands/query.rs`, which is expected to fail.
- **Cost.** None.
