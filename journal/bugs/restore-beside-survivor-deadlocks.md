# Members that set their logs aside kept the last holder from starting

**Found by** an independent model tester of the fix in newer-backup-breaks-member.md, which caused it. Two members were restored from a backup of an earlier generation beside a survivor that restarted.
The survivor said for good that their disks were empty. One lost disk and one member of an earlier generation did the same (one-lost-disk-deadlocks-cold-start).

**Cause.** Setting a log aside marked the disk as not whole, and a node that finds a majority of such disks waits for the operator.

**Fix.** The disk stays whole: its member has promised nothing in the newer generation. If it restarts before it has the others' snapshot, it counts as empty again.

**Test.** `doubts::members_that_set_their_logs_aside_do_not_keep_the_holder_of_the_newest_from_starting`. **Cost.** None.
