# A restore never ended once most of the backup's members had been replaced

- **Found by** an independent model tester of the operator's tools. Two members of three were replaced since the backup, and all present ones were restored and vouched for, as the manual allowed. They waited for a leader for ever.
- **Cause.** The restored log's voters are the backup's. `--vouch` gives a floor, and makes no voter.
- **First step.** A vouched node named the silent voters, and said to restore them at their old addresses. The nodes could not work out the present members safely, since one that was only prepared looks like one that had joined.
- **Fix.** The signed [lineup](restore-ignores-unnamed-survivor.md) tells them. A vouched node with the longest log, which hears a majority of the lineup and none of its log's voters, appends a change to that membership (`consensus/successors.rs`).
  To Raft that is an entry of a leader that crashed, so several nodes may do it at once.
- **A wrong first version** wrote it under the node's own ballot of the new generation. Writing `tests/model/successors.rs` showed that a node which stalled just before that would outrank all that the others had committed meanwhile (rule `OwnBallot`). Its term now lies between the lineup's generation and any new one. Only the model tests that stall.
- **Left.** With no relay that knows, the old addresses are still needed, and the nodes say so. Two nodes that are shown different lineups within one round could log different members. Harm then takes two majorities that do not hear each other, which `--vouch` excludes, and no model covers it.
- **Tests.** `a_backup_is_restored_although_most_of_its_members_are_replaced`, which had been expected to fail, and now has three members and a relay. `a_vouch_that_lacks_a_majority_of_the_backups_members_names_them` has no relay, and follows the advice. The one after that expects the wait.
- **Cost.** None beyond the lineup's.

## Two leads that showed nothing

- **A crash between logging the change and storing the leap.** The node is still in doubt at its next start, and so leaps before Raft runs. The model now has that crash. On real processes, with renames delayed, one node and then all three were killed there, and all 150 trades verified.
- **The old members, restored and vouched for beside the present ones.** On real processes they were refused as replaced, and one history went on. Both groups could sign only if the old ones were started, against the vouch, while the new ones stood still for over 6 s between their survey and that entry.
