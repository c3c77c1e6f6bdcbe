# After a `copytruncate`, a log that follows the output was taken for the copy

- **Found by** an independent model tester of the clients.
- **How it showed.** With `tail -F out > all` in the same folder, the rotated files lacked the five results from between the copy and the truncation.
- **Cause.** Of the files that have the cursor's mark, the longest was taken.
- **Fix.** It is taken only if no shorter one is younger. Otherwise `watch` names both and exits with 2.
- **Not taken.** Choosing the youngest. A copy beside an older log that follows looks just like a backup beside a copy that `cp` has overwritten, and there that choice would repeat results.
- **Test.** `a_log_that_follows_the_output_is_not_taken_for_its_copy` in `crates/cli/tests/commands/outputs.rs`, which failed without the fix.
- **What stays.** If the true copy has been compressed or moved away, which the manual forbids, such a log is the only candidate and is taken. So it is on a file system that keeps no time of birth.
- **Cost.** Beside such a log, `watch` stops at a rotation that has lost results, until the log is moved.
