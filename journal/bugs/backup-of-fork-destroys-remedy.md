# A backup of a forked exchange replaced the log that could mend it

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** The feed had halted for two histories, the usual backup ran, and a second restore then halted too.
- **Cause.** `backup` did not look for a declared fork, and took the earlier log for covered.
- **Fix.** It leaves an earlier backup alone while the log holds a fork that no new key has ended. Into a new folder it copies the forked history, and exits 1, since it lacks the other's trades.
- **Test.** `a_backup_of_a_forked_exchange_leaves_the_earlier_one_as_it_is` in cli/tests/commands/whole_backups.rs. It puts folders back by hand, since `restore` no longer forks.
- **Left.** Nobody knows of a fork before a relay shows it, so a backup in that time still replaces the log. The manual says to keep a copy. It takes a relay that was given up or passed over, as in the known issues.
- **Cost.** None.
