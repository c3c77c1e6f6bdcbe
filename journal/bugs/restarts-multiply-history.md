# Each restart left more copies of recent history

**Found by** an independent model tester of disks. Six restarts took a relay from 77 to 277 MB, under a limit of 100 MB.

**Cause.** A start wrote the files since its checkpoint again, the replay wrote them once more, and no old copy was freed.

**Fix.** A sync frees the earlier copies of its files, and a replay skips a file that this run has already written. A start syncs after each 64 MiB.

**Test.** `restarts_from_an_old_checkpoint_leave_one_copy_of_each_file` in the forest's `disks.rs`.
