# After a `copytruncate`, a log that follows the output was taken for the copy

- **Found by** an independent model tester of the clients.
- **How it showed.** With `tail -F out > all` in the same folder, the rotated files lacked the five results from between the copy and the truncation.
- **Cause.** Of the files that have the cursor's mark, the longest was taken.
- **Fix.** If two such files differ in length, `watch` names both and exits with 2. A copy beside a log that follows looks just like a backup beside a copy, where the shorter file would repeat results.
- **What failed.** At first it stopped only if the shorter file was born later. A second tester rotated with `cp`, which keeps the old inode, and five results were skipped again.
- **Test.** `a_log_that_follows_the_output_is_not_taken_for_its_copy` in `crates/cli/tests/commands/outputs.rs`, which failed without either fix. `so_does_the_next_run_and_from_no_older_copy` had `watch` pass over recent backups, and now has it stop until they are gone.
- **What stays.** If the true copy has been compressed or moved away, which the manual forbids, such a log is the only candidate and is taken.
- **Cost.** A rotation stops `watch` if its folder has such a log, or a backup of the output from the last few minutes, until that file is moved.
  A third tester showed that with a long step a backup counts for up to two steps, since marks are made only at results.
- **Not taken.** Passing over a file that is two minutes older than the longest. A log that goes on growing while `watch` is down would then outlast the true copy, and results would be skipped.
