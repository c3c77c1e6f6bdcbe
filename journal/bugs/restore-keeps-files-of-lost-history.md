# A restore kept the files of a lost history, and the exchange signed false sums

**Found by** an independent model tester of backups. After one bust among 82 trades, a count of 131 verified.

**Cause.** Members doubted only the pages that they had leapt over. The backup's own pages could be of a lost history too, and were compared only if a relay still had the backup's last epoch.

**Fix.** A folder [sets aside](../proven-files.md) every file from the branch on.

**Test.** `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` in the forest's `histories.rs`, and `hashes_find_the_files_of_a_history_that_parted_with_no_stint`.
