# After a gap, every backup failed

- **Found by** an independent model tester of the whole system under load.
- **How it showed.** After a restore from a backup older than the relays' history, or a raised retention, `backup` exited 1 for ever. With a retention it also failed whenever a member was down.
- **Cause.** A file that every member lacked counted like one that a silent member might hold, and what all had said was not remembered.
- **Fix.** Such files are a gap, reported as a warning. A new gap is asked for again after 3 s, and for as long as that brings files, since a member may be fetching them from a relay. What all members said in an earlier run stands while one is silent.
- **Test.** `history_that_is_gone_everywhere_fails_no_backup_and_no_restore` in cli/tests/commands/whole_backups.rs, and `a_backup_takes_a_file_for_expired_only_if_every_member_says_so` in exchange/tests/exchange/gaps.rs. That one expected a failure in a folder to which the dead member had already answered. It now expects it in a new folder.
- **Not taken.** A majority's word that a file has expired. The silent member may keep more.
- **What it broke for a time.** An independent model tester paused the relay just after a restore, and `backup` called the files that were still to come a gap. A restored exchange now gives no log until it has them.
- **Cost.** 3 s for a backup that meets a new gap.
