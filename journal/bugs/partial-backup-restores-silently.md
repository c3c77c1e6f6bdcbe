# A partly copied backup restored without a word

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** With a pack cut in half, or no `forest` at all, `restore` exited 0.
- **Cause.** It counted only the files that were there and unreadable.
- **Fix.** It counts every file within the node's retention that is absent or damaged, and exits 1 with their time. A backup now records in `gone` what the exchange itself no longer had, which is excused.
- **Test.** `a_restore_from_part_of_a_backup_says_so` and `history_that_is_gone_everywhere_fails_no_backup_and_no_restore` in cli/tests/commands/whole_backups.rs.
- **A wrong first idea.** The node's retention alone: a backup that had rightly succeeded over a gap would then fail to restore, in the middle of a disaster.
- **What the first fix broke,** as an independent model tester showed. Under a retention it failed every whole backup of the last release, whose oldest files had expired while it was made; without a record, those are now a warning.
  It also excused a damaged file that had expired at the members, which is now reported as a gap (`damage_to_a_file_that_only_the_backup_holds_is_reported`).
- **Cost.** A new small file in the backup, which release 774d0a4 refuses to extend. An older backup has none, so its gaps count as missing.
