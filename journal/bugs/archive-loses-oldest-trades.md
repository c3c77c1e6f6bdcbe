# The archive lost trades although it was down for less than the retention

**Found by** an independent model tester of backups. About 20,000 trades expired at the members while it fetched newer ones.

**Cause.** It fetched the newest first, and members deleted without regard to it.

**Fix.** The archive fetches the oldest trades first, and members keep what it lacks. See [the design and its cost](../keeping-for-the-archive.md).

**Test.** `the_archive_takes_first_the_trades_that_expire_first` and `members_keep_what_the_archive_lacks_until_it_has_that` in the feed's suites.

**A wrong first try.** Plain oldest-first made a new archive ask for every expired file before any that was still there. It now bisects to the first that has not expired.
