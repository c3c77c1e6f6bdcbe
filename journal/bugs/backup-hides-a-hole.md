# A backup that had missed trades reported no gap

**Found by** an independent model tester of the operator's tools. Two runs into one folder lay further apart than the retention.

**Cause.** Files that had expired were excused unless the earlier run had covered their pages.

**Fix.** A folder excuses only what had expired by its first backup. Anything later that it lacks is a gap, which `backup` and `restore` report.

**Test.** `whole_backups::so_are_trades_that_expired_between_two_runs` in the commands' suite.

**A test that expected the bug.** `damage_to_a_file_that_only_the_backup_holds_is_reported` let 12.8 s pass between two backups under a retention of 10 s, and expected a gap of exactly the one damaged file. It now backs up meanwhile, damages the file once that has expired, and makes the same assertions.
