# Recording a head before signing it

It replaces the rule of [agreeing-on-heads](agreeing-on-heads.md), under which a node signed on the word of a majority.

## The problem

[A reading](consensus-review.md) found two ways to sign an epoch twice, and suspected a third fault. Each became a test that fails on the old rule.

| Staged | Got |
|---|---|
| A voter and a learner build the same wrong head | One epoch signed two ways |
| Followers sign; all lose power before the head is logged, and restart on another build | No node stops, and they go on from other heads |
| One of five is the last to apply a take-back | It is outvoted and stops, though sound |

## Options

| Option | Verdict |
|---|---|
| Count a majority of each set of voters | Not enough. The model signs two ways with no restart: a majority before a replacement and one after it need not meet |
| Recover a restarted node's words from the others, as with the floor | No fsync, but when all lose power the words are nowhere. Only relays would know, and their silence must not halt the feed. Reasoned |
| Each node fsyncs its own word | An fsync and no round trip. A lost disk needs a second floor, and a wrong word binds for ever, so three different ones halt the feed. Reasoned |
| Followers take the leader's head into their logs only once they have built it | No further round trip, but a slow builder would hold up all entries behind it. Reasoned |
| Sign in memory while the record commits | Would hide the fsync, but makes second signatures that merely never leave. Not built |
| **Sign only a head that the log has recorded** | Kept |

So the fsync could not be avoided: after a power cut a head is either on a disk or built again, and building again trusts the build.
Safety now needs no argument of its own. Words only choose what is recorded, and no node stops on one, which cures the third fault. The leader records a majority's head even if
its own differs or is late, and then stops like any other node.

## Cost

From an epoch's end to its acknowledgement, p50 in ms. `acks` at 400,000 trades/s, three alternating runs of 12 s, with three nodes on four cores of a busy machine and no link-time optimisation.

| Members | On words | Recorded first | Offered, over all nodes: before; after |
|---|---|---|---|
| Side by side | 32.8, 33.9, 34.8 | 33.3, 32.8, 34.6 | 32, 33, 34; 33, 33, 34 |
| 20 ms apart | 73, 69, 63 | 93, 82, 82 | 68, 65, 59; 103, 92, 92 |
| 120 ms apart | 262, 269, 280 | 414, 407, 419 | 209, 223, 245; 1,218, 455, 469 |

Side by side a head is recorded 3 ms after it is built, and the difference is lost in the noise. At a distance the leader pays a round trip, and a follower one and a half or two.
At 120 ms a trade now waits 464 and 481 ms (p50) against 320 to 343, so the promise of 500 ms is missed there. In the first such run a backlog made it 2.2 s, for a cause that was not found.
At 40 ms with 0.5% loss an epoch is offered after 236 to 248 ms, where a quiet machine had shown 115 under the old rule. A leader on a slow link handed over in 1.43 to 2.84 s, and
two runs of six missed 2 s. That was at a load average of 50, and the old rule was not run beside it.

Catching up on an outage of 10,000 s got no slower: 8.6 to 9.9 s, against 10.4 to 12.7.

## What the model found

It was written after the change, and found a hole that both rules had. A restored log has sealed an epoch and not recorded it. The leader builds it, finds the relay's head the same, and goes on.
A majority on another build then records another. The leader now records the relay's head. Without that, the test staged from this case signs two epochs twice.

It also shows why a word counts only if it follows the last record and the last take-back. Without either rule the log can get two records that no build meets, which stops the feed for good.
The hand-over adds one case to each model: a successor below its floor must refuse, and one that is elected must first apply its predecessor's records.

## Backup and restore

| Fault | Options | Choice |
|---|---|---|
| A backup from a lagging survivor replaced a better one | Compare the logs; ask only a leader, after a commit | The leader. Positions cannot be compared across a restore. The price is no backup without a majority |
| Old files of a backup were never read | Read those since the last backup; read all | All, since rot has no date. A backup now takes as long as reading it |
| A restored node knew only the relays of `init` | Always wait 3 s for relays to call; back the list up | The list, which the node also follows while it listens. Waiting would slow every start from cold |
| One relay could stall a take-back | Ask all at once; ask one more every 500 ms | The second, as sixty pages at once would share one line |

## A restore on five machines

At ff3bd84, under 400,000 trades/s, two backups took 2.9 and 4.2 s. All three nodes were then killed and erased, and `restore` took 0.7 s on each. Within 2 s of starting they had taken the rest back from the relay.
A subscriber had verified a count of 20,379,107 before, and had 20,620,040 after. Its 156 results had no gap, and `verify` accepted them as one history. The running publisher was told that its rows cannot be known.
The script then waited in vain for `status` to show no warning, as the machines' small disks were filling. So its last steps, a `--resume` and a new publisher, have run only on one machine.

## The tests' time

On two cores the crate's tests took 223 s (one run) and left the cores idle for two thirds of that. They now take 112 s: the models have their own binary, and `build.rs` has six
tests run at once. No test changed for it. On a busier machine, with the unit tests, they took 164 s, and those on whole exchanges passed eight runs of eight.
