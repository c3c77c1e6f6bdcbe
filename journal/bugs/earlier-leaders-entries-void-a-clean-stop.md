# A clean restart halted the feed while the third member caught up with an earlier leader

**Found by** a test that failed in a few loaded runs of a hundred.

**Cause.** The member that keeps a stopped node's position voids it on logging a boot id, a membership or a snapshot, unless the stopped run surely had that entry. It was sure only of entries by that run's last leader.

**Fix.** The stopping node also says which entry it applied last. An entry that is no later, by leader and by index, is either in the stopped run's log or is never committed. So it cannot have let a later run in.

**Test.** `so_does_one_that_catches_up_with_an_earlier_leaders_committed_entries` in `consensus/stop_positions.rs`. The model `floor` has the new rule.

**A wrong guess.** Excusing every entry of an earlier leader is unsafe. That leader can be elected again, and then commits a boot id that it wrote after the stop. So the halt stays if the stopped run had not seen those entries committed.
