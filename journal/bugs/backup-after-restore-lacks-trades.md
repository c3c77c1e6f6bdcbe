# A backup just after a restore lacked the trades that were taken back

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** `backup` exited 0 with no history file. Restored from it, 1,000 acknowledged trades were gone.
- **Cause.** It listed the files to fetch from the snapshot's checkpoint. A later entry of the log had leapt to a relay's checkpoint, and the pages between were neither in the log nor counted.
- **Fix.** Backup and restore open the forest at the last place to which the log leaps (`filed_until`).
- **Test.** `a_backup_just_after_a_restore_has_what_was_taken_back` in cli/tests/commands/whole_backups.rs.
- **Cost.** None.
