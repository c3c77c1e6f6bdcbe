# A slow disk at the only follower stopped the feed

Found by an independent model tester of [the fix for slow disks](slow-disks-never-elect-a-leader.md). With one member down and the other follower's syncs at 1.2 s, nothing was signed. At 0.7 s no trade was taken.

**Cause.** The sequencer's limits grew only with the leader's own disk. And a publisher hung up after 2 s without a word, while its opening was being committed.

**Fix.** The limits follow what commits have lately taken. A leader keeps a publisher told while its opening waits.

**Test.** `slow_disks::trades_are_acknowledged_although_the_only_followers_writes_take_seconds`, which failed before.

**Cost.** While commits are slow, members hold more unsigned trades: two seconds' worth and four commit times.
