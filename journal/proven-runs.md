# A start is from cold unless a majority of runs is proven

Superseded by [restarting-without-a-person](restarting-without-a-person.md).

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
A member is not ready until its run is proven, so an operator who restarts the members in turn never needs a witness.

## Waits that were not needed

The rule's first form passed its tests, but real processes showed two new waits.

- **A clean restart while another member was down needed the witnesses.** The guess was that the member which remains cannot tell this from the fault above. It can, because it keeps the position that the other left when it stopped.
- **A leader that had just restarted heard the relays out,** even beside a proven majority. It first waited 2 s for a silent member, and then 3 s for a silent relay. The two waits now overlap, and a proven majority ends both.

These are the longest pauses in signing, in seconds, with three members and 5,000 trades a second on a busy machine. Each cell has one run with no relay running, and one with a relay of three frozen.

| Event | 0.3.0 | First form | Now |
|---|---|---|---|
| Members are killed in turn, each as soon as the last is ready | 1.1, 0.6 | 5.7, 1.3 | 0.9, 0.7 |
| The leader is cut off just after another member's restart | 0.5, 0.4 | 5.5, 0.5 | 0.5, 0.4 |
| A follower restarts cleanly while the other is down | 1.9, 1.7 | Until relays start, 6.7 | 2.1, 1.8 |
| Then the leader does | 2.1, 4.9 | 3.5 with the relays back, 6.4 | 2.8, 2.2 |

A position alone is not enough to carry a proof over. Its keeper may lack an epoch that the stopped member and the third had signed, and could then be elected once those two were rolled back.
So the disk must still end at the position. The keeper also voids the proof when any other node surveys it, since a run with an old disk may have answered that survey in between.
Members of 0.3.0 do not count towards the majority that ends a hearing, or a mixed exchange would skip the hearing that 0.3.0 holds.

## A proof that its member never heard of

The witnesses prove the first majority that has caught up. With five members, one of those three could send to the leader but not hear it. The leader counted it as proven, but it built no heads, and the other two never saw three proven runs.
So nothing was signed, in about one run of fifteen. A leader now forgets after 2 s whom the witnesses proved, and asks them again if too few members have said that they know.

## A key that voided the witnesses

Heads under an earlier key than the log's were ignored. But a leader can log a rotation just before it is cut off, and commit it once the others have been rolled back. Every witness then seemed to hold nothing new, and a test saw epochs signed twice.
A rotation now counts only once its key has signed. A thief of the old key gains no more than if the rotation had come one epoch later.
