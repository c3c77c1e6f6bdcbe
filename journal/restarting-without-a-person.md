# Restarting without a person

This supersedes [proven-runs](proven-runs.md), and ends three of the [halts with a majority up](bugs/halts-with-a-majority-up.md).

## The problem

With one of three members down, a crash of another halted the feed until a person vouched. So did a power cut after which one member stayed down, a crash during a replacement, and some clean stops.
The argument for each halt was sound: the silent member and the restarted one may have signed an epoch together, before the second's disk was put back. No witness had to know of that epoch.

The register takes that premise away, since nothing is signed until most witnesses hold its mark.

## The rule

A starting member that has no floor after 0.5 s, and hears of no working leader, picks the voter with the longest log in a majority. That voter reads every witness's register, raises their term, and checks again that its log contains their marks.
`register/cold.rs` has both decisions, and the register's model calls them.

| Question | Chosen | Not chosen |
|---|---|---|
| Who checks | The holder of the log, which has its hashes and its newest key | The starting member, which may have an empty disk |
| The new term | 1,024 above every known one | A new generation by the clocks, as after a restore. That needs agreeing clocks. It would also make each returning member set its sound log aside, although a snapshot now holds only what was marked |
| How many witnesses | All. With two, the model signs twice when one of them has forgotten | |
| If all members answer | A majority of the witnesses, as for any leader | All, as before. It would guard only against a witness that is rolled back together with every member, and halt a plain power cut beside one dead witness |
| Reading before raising | Yes. A leader that works out of this member's hearing has later marks, so it is left alone | |
| Most disks are known to be lost | `recover`, as before | Going on from the one sound log, which the marks would allow |

A member whose floor is the uncommitted end of a log that then dies asks in the same way, so it no longer waits for that log.

## What went

Proven runs, the positions of clean stops with their keepers and tickets, and their models.

That has one cost. With a member and a witness both down, a clean restart of another member used to go on by its position. It now waits for either, or for `recover --without` the witness.

## Measured

Seconds from the start of the processes to the acknowledgement of a new trade, in three runs each. Three members and three witnesses were real processes on loopback, in a development build, with no other trading. 0.5.0 halts in all but the third row.

| Fault | The dead member's port refuses | Its packets are dropped, while other tests loaded the cores |
|---|---|---|
| One is down, and another is killed | 0.92, 0.99, 0.90 | 1.39, 1.77, 1.48 |
| All are killed, and one stays down | 1.08, 1.00, 1.13 | 1.79, 1.81, 1.87 |
| One is down, and another stops cleanly | 0.77, 0.81, 0.94 | |
| One is down, and another loses its disk | 0.98, 0.90, 1.05 | |

Half a second of each is the wait for the usual ways. A member whose packets are dropped costs another half for each round that asks it.

## A wrong guess

The mark of a witness's new folder looked needless once registers had identities. A recovery still needs it, to tell whether the witnesses that answer can have held every acknowledged trade.
