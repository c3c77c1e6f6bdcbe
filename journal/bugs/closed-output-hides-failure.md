# With nobody reading, `status`, `backup` and `restore` exited 0 whatever they had found

- **Found by** an independent model tester of the operator's tools, by reading.
- **How it showed.** A closed pipe ends a command quietly, and each printed before its verdict.
- **Cause.** The order of those two.
- **Fix.** The verdict comes first.
- **Test.** `a_warning_fails_status_although_nobody_reads_it` in cli/tests/commands/status.rs. For the other two, `whole_backups::a_backup_and_a_restore_that_are_not_whole_fail_although_nobody_reads_their_output`.
- **Cost.** None.
