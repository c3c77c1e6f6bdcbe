# `recover` and `members replace` dropped the trades from before a long outage

**Found by** an independent model tester of backups, and by another of the operator's tools. Both commands exited with 0, and reported no gap.

**Cause.** A member kept the files that an outage spared, but never fetched them or listed them.

**Fix.** A member wants every file that it would keep, and learns the other members' outages. See [the design and its cost](../keeping-for-the-archive.md).

**Test.** `what_is_only_kept_for_an_outage_is_handed_out_and_fetched_again` in the forest's `disks.rs`. It replaces a test that asserted the bug.

`members_that_keep_less_wait_until_one_that_keeps_more_has_its_files` left its later pages empty. They now pass for an outage, so all members waited for the file itself, which is safe and is not what it tests. Its later pages now have trades.
