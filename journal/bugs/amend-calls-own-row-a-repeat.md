# `amend` calls its own row a repeat after a change of leader

It was a lead from reading the code. If the leader fails after its commit, the next one finds the row in the log, and acknowledges it with `repeat`. The row is applied once, and its epoch is right.

**Cause.** Signed history does not say which request brought an amendment, so this run's row and the same row from a rival run look alike to the next leader.

**Not changed.** `AmendAck::is_repeat` has always been documented so, and the manual now says it too. Asking beforehand which rows the feed has would read every epoch twice, and gives only a count. It would also tell two rival runs that each had made the change.
No program can count on the flag to act once, because a run that is killed before its answer also meets only repeats.

**Test.** `an_amendment_that_a_dead_leader_had_committed_is_signed_and_acknowledged_once` has that change of leader.
