# A cold start began its stint after epochs that only one member had closed

The code that this describes went with [restarting-without-a-person](../restarting-without-a-person.md).

**Found by** a model that read the code, and then reproduced. A leader was cut off and closed 38 epochs alone. All members restarted, it won the election, and the stint began after those epochs.
If the disks are images, the other two may have signed the same epochs with other trades, under the same stint.

**Cause.** Only a leader that had kept running built its closed epochs again, for the reason in [the earlier fix](quick-rollback-begins-no-stint.md). A recovery also began its stint at the open epoch, after epochs that its new key signed anew.

**Fix.** Every cold start and recovery commits `Restart`. The earlier reason needs a log that ends with a record which the new leader lacks, and a floor from all members picks the longest log. So that reason remains only beside a silent voter.
There the closed epochs keep their stint if a majority had taken them from their writer before the present runs, since no history can then have others.

**Test.** `stints::a_cold_start_marks_the_epochs_that_only_the_former_leader_had_closed`, which failed before. The new model `restarts` fails under the old rule. It also passed once with three terms and three restarts, in 28 million states, which is too slow for the suite.

**Options that were rejected.**

- **A stint at every election** needs no rebuilding. But every subscriber would meet a new stint at each failover, and two lost stints give a notice with no epoch.
- **Keeping whatever a majority began with, even if all answer.** The model broke it: a deposed leader copies its entries to members that were rolled back, and they restart again.
- **Signing no record until the witnesses are heard** would remove the exception. It was not built, since a recovery needs the replayed epochs signed, and a paused leader does not know that its followers have restarted.

**What stays.** That same second restart, followed by a false `--vouch` beside a silent member, still begins the stint too late. `known_issue_and_a_false_vouch_then_passes_over_a_silent_member` in the model shows it.
The two running members then have the same disks as after a plain crash, in which the silent leader has logged a record of those epochs. While a member runs 0.4.0, the stint also begins at the open epoch.

**Cost.** One new question between members, and up to 500 ms at a cold start beside a silent one. If images are of different moments, an older one can hold a record that a later `Restart` has overruled. Rolling back to it halts the feed as a fork, where `recover` would have done.
