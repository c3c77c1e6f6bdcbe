# A start is from cold unless a majority of runs is proven

## The problem

One member that had kept running spared the others their witnesses. The argument was that a running process cannot have been rolled back. That is true, but the process may have been cut off.
In a test, two members signed five trades without the third, were rolled back to images, and then signed the same epochs again with it. Both relays held the trades, and nobody waited for them.
`--vouch` had the same fault: it spared the witnesses for as long as that process ran.

## The decision

Every signed epoch was on a majority's disks. So only a majority that has forgotten nothing shows that no epoch is missing. Each member reports with its heads whether its run is *proven*, and the leader counts only proven runs' heads.
A run that has caught up is proven by a majority of proven runs, or by a leader that hears the witnesses afterwards. The rule is in `runs.rs`, which the model `witnesses` runs.

The other options were weighed by argument or in that model, and were not built.

| Option | Outcome |
|---|---|
| Ask for a majority in place of one member, when a leader is elected | The member that was cut off may still be the leader when the others return, and then nobody asks. The condition must hold for each head |
| Go cold after some seconds out of touch | A partition that heals would wait for the archive, although no process has restarted |
| Prove a run once it applies the record of a new epoch, as before | A leader that has kept running can close an epoch before it notices the restarts, and one stale relay can get that epoch recorded. That relay would then stand for all witnesses |
| Record a head only if a proven majority has built it, and prove runs by such records | A member that restarts could no longer stand in for one whose disk hangs, or settle a difference between the two others |
| Let the witnesses prove runs that have not caught up | Such a run is proven with an old log, and the leader may be rolled back before it has copied the rest |
| Let a witness's answer stay good for runs that start later | While the leader waits, the others may go on without it and be rolled back |
| Count reports from before a run has caught up | The model finds an epoch that is signed twice: the reporter is rolled back before its log is copied |

## What it costs

A report grows by two bytes, or by about ten more for each run that its sender has had witnessed. No round trip is added to an epoch or to a failover.
When one of three members is down and another restarts, the feed now waits for the witnesses, and up to 3 s for any other relay. The member that remains cannot tell that from the fault above.
A member is not ready until its run is proven, so an operator who restarts the members in turn never needs a witness.
