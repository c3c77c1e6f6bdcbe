# Copies of all data folders signed epochs twice

**Found by** reading the fix in restore-while-relays-silent.md: only `restore` left a mark, so copies passed for a restart, and a relay that was silent for 3 s was passed over.

**Fix.** A running node keeps a file that holds its own time of birth, as the file system gives it (`consensus/birth.rs`). No copy can keep that time. A node that finds another there is in doubt, as after a restore.
The file is made anew at each snapshot, so `rsync` or `cp` over the live folder shows too. `init` writes none, since its folders are meant to be copied.

**Test.** `restores::copies_of_the_folders_that_are_put_back_by_hand_wait_for_the_relays_too` in the command's suite.

**Tests that changed.** Those of old disks must still meet a node that does not know. So the in-process machines report no birth, the audit's copies leave the file out, and the test of a forked backup sets the original aside and runs on the copy.

**Not chosen.** The inode's number, which is reused and on some file systems not stable. The time of change, which `chown` moves.

**Copies that 0.2.0 left** have no such file. `cp -a`, `rsync -a` and `tar` keep the time of a file's last change, so their snapshot was born after it was last changed, which no node's own is. That counts as a copy too (`so_do_copies_from_the_release_before_…`).
Doubting every folder without the file was not chosen: an upgrade from 0.1.0 would then wait until every relay company had upgraded.

**Still open** (`known-issues/old_disks_put_back.py`). An image of the disk keeps the birth, and a plain `cp` of 0.2.0's folder has the times of one that was just written. Take two runs: in one, all members crashed at the moment of the image, and a relay is dead. In the other they
went on, the relay has that history and is silent, and they were rolled back. Every byte that the members can read is the same. A rule that waits in the second waits in the first, and then any relay company could halt every restart of the exchange. So only the operator can tell them, by `restore`.
The other witnesses are as silent: publishers need not be running, and the clock, the boot id and the length of the outage are the same after a long power cut. Waiting for only some of the relays lets those halt the restart, and still misses the one that alone has the history.

**Cost.** Members that are all moved to new disks wait for every listed relay once.
