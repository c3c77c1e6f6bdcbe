# A folder that was copied in two passes was called damaged

**Found by** an independent model tester of recovery, who copied a running node's folder, and again after a clean stop, without deleting anything. The node dropped its intact log and waited for a `--vouch`.

**Cause.** The copy still had an early file of the log, cut short or with a gap after it. Any such fault made all later files count as lost.

**Fix.** After such a fault, the log is read from the last file that begins at or before the snapshot's end, provided that no earlier one has a readable entry past it. The earlier files are deleted, as they would have been.

**Test.** `a_gap_or_a_cut_that_the_snapshot_covers_does_not` in `consensus/log/tests.rs`, which also checks that a fault past the snapshot is still damage.

**Not chosen.** Taking the last unbroken run of files. A restored log starts again at file 0, so a leftover with a higher number would replace it.

**Cost.** A damaged log is read up to three times at a start.
