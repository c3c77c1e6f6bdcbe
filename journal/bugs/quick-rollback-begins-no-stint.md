# A quick rollback began no stint

**Found by** an independent model tester of backups and restores. Two members were rolled back within 5 s beside a paused leader. A subscriber then verified a window with trades of both histories.

**Cause.** Only the leader's own uptime and the age of the open epoch began a stint.

**Fix.** Every cold start and recovery begins a stint, before any run counts as proven. A leader that has kept running does so by a new `Restart` entry, which has every epoch built again whose head is not recorded.
The first attempt used the existing `Resume`, which begins a stint at the open epoch. The bug still showed: the leader closes epochs as soon as it wakes, before it knows of the cold start.
The second used `Restart` at every cold start, and a fault test caught it. The former leader's log may end with an uncommitted record of such a head. After a rollback that record was committed, and the epoch had two heads.

**What it missed.** If a deposed leader's image holds epochs that only it had closed, and it restarts and leads after a rollback, the stint began after those epochs. [A later fix](deposed-leaders-image-hides-a-branch.md) deals with that.

**Test.** `doubts::histories::a_quick_cold_start_begins_a_stint_under_a_leader_that_has_kept_running`, and the model `stints`.

**Cost.** One new kind of entry. While a member is known to run 0.4.0, the leader commits `Resume` instead.
