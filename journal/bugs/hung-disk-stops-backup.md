# `backup` waited ten minutes for a member whose disk hung

**Found by** an independent model tester of acknowledged trades. The other two members signed on, and `backup` printed nothing.

**Cause.** It waited for a file as long as the member reported its status, which takes no disk.

**Fix.** A member that sends nothing for 10 s is passed over, as a frozen one is. If files are then lacking, all are asked again with 100 s, so disks that are only slow still give a whole backup.

**Test.** `backups::a_backup_passes_over_a_member_whose_reads_hang`.

**Cost.** None. A backup that needs the hung member fails after about two minutes.

**`members replace`** was tried on real processes beside such a disk, at the member that leaves and at one that stays, and lost nothing. It took 4 to 11 s, but for a staying member whose reads alone hang.
That one saves no snapshot, so the command exits with 1 after a minute and says so.
