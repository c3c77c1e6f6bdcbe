# A restart made an empty member forget an own relay

- **Found by** an independent model tester of the last fixes, on real processes.
- **How it showed.** A survivor, a restored member and an empty one waited for an own relay that no `node.toml` named. The restored one stopped and the empty one restarted. They signed again, and 1,000 trades verified as 0.
- **Cause.** A member kept the own relays that others named only in memory.
- **A second way,** found while modelling the fix: the empty member got its floor from the survivor, never reached the restored one, and took that silence for having no relays.
- **Fix.** A member that has lost its log stores every own relay that it learns of, before it acts on that. It ends its doubt by the relays only once each other member has named its own, is free of doubt, or is vouched for.
  Named relays now count as its own, which removes the rule that they are not passed on. It also fetches files from them, which it did not before.
- **Tests.** `doubts::so_it_is_by_empty_members_beside_one_that_is_restored_and_after_they_restart_without_that` and `a_damaged_member_beside_a_survivor_waits_until_the_restored_one_has_named_its_own_relays` both signed again without the fix.
  In `tests/model/own_relays.rs`, storing alone (`NoWait`) and waiting alone (`InMemory`) both fail.
- **Cost.** Giving up an own relay takes all nodes stopped at once, while they sign nothing anyway. A node that starts in doubt while another member is dead, and no majority is free of doubt, needs `--vouch` even after a clean stop.

## Finds against that

All by an independent model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A member answered while empty, was restored, and died within half a second. The others signed again | Its first answer still counted. The model restored nobody midway | Only answers to questions from after a node's floor count. The second test and the model (`BeforeTheFloor`) now have that |
| A relay that was retired long ago held up a move of the disks | Every member that had once been empty kept the file | It is removed when the doubt ends, as those tests check |
| With one member dead, moving another's folder needs `--vouch` | A copy may be an old one, and the dead member may have been restored | None. That is the cost above, and the manual lists it |

## What else recovery keeps only in memory

| What | After a restart |
|---|---|
| The relays that have answered, and their heads | Every relay is asked again |
| The others' retentions, and who has answered without a log | It waits until they say so again |
| Where the log ended before history was taken back | The log is applied again, and no page can end in between |
| A refusal as replaced, or an introduction | A running member repeats it. One that has stopped is named by the lineup, or else is the known issue of a member that no relay knows of |
| A `--vouch` | It ends, as the manual says |
