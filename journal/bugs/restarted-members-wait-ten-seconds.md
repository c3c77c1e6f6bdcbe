# Members that restarted together waited ten seconds

Found by an independent model tester of [an earlier fix](far-member-with-empty-disk-never-rejoins.md), which caused it. Four followers of five restarted 60 ms apart, and the feed stood for 10 s with all up.

**Cause.** The commit of a boot id had been given 10 s, and no survey ran meanwhile. It could not be committed without the very members that were waiting for it.

**Fix.** The survey's rounds go on beside it, and whichever gives a floor first counts. The model of the floor always let the two ways interleave.

**Test.** `failover::a_boot_id_that_cannot_be_committed_holds_up_no_survey`, which failed before.

**Cost.** None.
