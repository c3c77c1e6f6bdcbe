# Members that are slow, or far

All figures are from `crates/lab/examples/acks`, with three processes at 400,000 trades/s, on four cores of a shared machine, or where it says *quiet* on 5 to 7 cores of a quiet one. With `--round-trip` each node has a network
namespace of its own, with CUBIC and an MTU of 1,500.

## A slow follower stopped all trading

openraft puts off a purge while a follower is being sent those entries. A dead follower's stream fails, so it holds nothing up. A slow one's never does, and the
leader's log reached its limit after two minutes.

| Option | Verdict |
|---|---|
| Read old entries from disk for it | The disk fills in place of memory, and the follower falls behind for ever |
| Cut it off once the log is large | It serves a feed that is a minute old, and is that far behind if the other follower dies |
| **Cut it off when its oldest unanswered entry is due to be dropped** | Kept. It then gets the snapshot, exactly as after being dead |

One follower is slowed, and the figures are the p99 of acknowledgements in ms, from a trade's submission:

| Its fault | Run | Before | Since | The largest log at the end |
|---|---|---|---|---|
| A link of 6 MB/s, for ten minutes | Quiet, data in memory | 155 | 127 | 65 MB |
| The same, with 20 symbols | Three cores of a busy machine, two runs | 155, 132 | 134, 130 | 68 MB |
| Syncs of 700 ms, for 38 s | Quiet, three runs | 124, 125, 121 | 123, 121, 120 | 53 MB |

The p99 never rose. It fell by up to 28 ms, probably because the 40 s before include the start, and a node that is cut off leaves the shared cores to the others.
Two more quiet runs of the first case were made, and lost by the script that gathered them. Two on a busy machine gave 155 then 134 ms, and 132 then 130. With the cut-off taken out, the tests of a slow link and a slow disk fail.

## Pipelining

Requests now stream, and the follower takes them without waiting for the fsync of those before. Requests of 4 MiB had made up for the waiting. They now only hurt,
since the probes that find a returning follower's place go one at a time: they are 256 KiB, and the follower's hint, which was being thrown away, spares most of them.

With members 20 ms apart, it took an epoch's acknowledgement from 62, 72 and 69 ms after its end to 46, 50 and 49 (p50). Two round trips are 40. Side by side it changed nothing that could be measured.

## A leader that alone is slow

The old rule handed over only when nothing at all was applied for a second. Now every node judges itself, and a leader gives way when it has been slow for 500 ms while a
majority without it says that it keeps up.

| Slow | How a node sees it | Another leads after, s (quiet, three runs) | Longest acknowledgement, s |
|---|---|---|---|
| Disk (syncs of 700 ms), or signing | A write, or a committed entry, has waited 250 ms | 0.80, 0.85, 0.80 | 0.16, 1.15, 1.15 |
| Processor: it runs 2 ms in 50 | Its timers are late. Without this sign there was no hand-over in 8 s | 0.89, 0.68, 0.85 | 0.73, 0.57, 0.63 |
| Link: 6 MB/s | Commits are late although all keep up | 1.91, 1.85, 1.85 | 1.80, 1.72, 1.62; once 4.9 before the change below |

The second's wait with a slow disk came *after* the hand-over. The old leader must store its successor's vote before it hears of it, and meanwhile kept its publishers. It now sends them on as
it begins to give way. The wait had come in 3 runs of 14, and has come in none of 10 since.

The starved processor was a wrong guess: it was expected to show as a backlog, but such a leader reads its publishers slowly and is never behind with what it has read. On
the slow link, questions to the followers were lost among the entries, and each loss started the 500 ms again. They are now asked in the background, and an answer counts for 1.5 s.
A transfer needs the successor to have the whole log, so a leader with a slow link falls silent instead, and drops what its sockets still hold.

## A leader without a majority

With five nodes, one follower that still hears the old leader refuses to vote, and a connected majority elects nobody. openraft's `quorum_loss_probe_interval` cures that, and was
the first choice. It silences a leader the moment that its lease of 150 ms ends, so that any such stall becomes an election; the test of paused disks had one. The leader now falls
silent itself, after four leases that it has been awake for.

## Distance

Timeouts could be a setting, but the default would then be wrong for somebody. A node measures the round trip to its farthest member when it starts. Most of a far failover was
handshakes, two round trips each for the pre-vote, the vote and the entries, so four connections to each member are kept ready.

| Round trip | Failover, p50 and longest | Before |
|---|---|---|
| 20 ms | 0.51 and 0.71 s, of 5 (quiet) | 0.9 s |
| 120 ms | 1.7 and 2.9 s, of 4 (quiet) | Publishers were dropped over and over |

At 120 ms a returning member took 5 to 8 s to catch up, probably because Linux's socket buffers of 4 MB leave little above the feed's 10 MB/s.

## CUBIC or BBR

The first answer to loss was that every link asks for BBR. Then, on separate machines with no loss at all, one member applied a `Seal` 120 to 150 ms late every few seconds. The guess was its disk.
It was BBR, which drops to four packets a round trip for 200 ms every 10 s, to measure the line. Quiet runs, in ms from an epoch's end:

| Option | 4 ms apart, no loss: the latest `Seal` on any node in 32 s | 40 ms apart, 0.5% loss: acknowledged, p50 and p99 |
|---|---|---|
| CUBIC always | As in the last row | 49,000 trades/s of 400,000, and three elections (one run) |
| BBR always (040a7c0) | 147, 176, 137 | 130 and 367 (one run, not quiet) |
| BBR beyond some round trip | Not built: a far line without loss would keep the pauses, and a near one with loss would fail | |
| **BBR while the loss is too much for CUBIC** | 14, 110, 13 | 120 and 296, 123 and 471, 124 and 342 |

Each connection looks at its retransmissions and round trip four times a second, and applies Mathis's formula. The one late `Seal` of 110 ms is unexplained. With publishers as far away, the last case takes 147, 144 and 151 ms (p50).
Nearly every epoch then loses a packet and waits a round trip for it. An erasure code, as on the feed, would spare that, but members are meant to be near.

### One lost packet

On separate machines two followers still applied a commit about 130 ms late, 14 and 21 times in 300 s ([the feed's table](feed-far.md#the-table)). The first guess was that a follower hears of a commit only with the next
append, but openraft sends each commit at once. It was the same pause of BBR. One loss in a look of 2,000 packets passes Mathis's limit from 2.6 ms on, and BBR then stayed for a minute.

`acks --round-trip 4 --loss 0.002` shows it: `ss` had a link on BBR after its first retransmission, and that follower's commits then came 140 to 180 ms late. The sockets of those machines were not inspected.

Loss is now counted with a memory of 10 s, from a presumed clean second, and the round trip is the least of the last second's. These are runs at 400,000 trades/s in 10 symbols, on three cores of a busy machine.

| | Before | Now |
|---|---|---|
| 4 ms, 0.002% loss, 45 s: links that went to BBR | All 6 of three runs | 0 of 6 |
| Times that one follower alone was over 100 ms late, after the first 40 epochs | 3, 3, 2 | 0, 0, 0 |
| Times that all three nodes were, at once | 0, 0, 0 | 1, 0, 0 |
| 40 ms, 0.5% loss, 20 s: acknowledged, p99 in ms | 833, 456, 915 | 533, 752, 580 |

Two of the new near runs also had commits 126 and 158 ms late in their first 40 epochs, just after a cold start. The far runs alternated. The near ones alternated with an earlier rule, which left out the first loss: no link went to BBR either, and in one run all three nodes were up to 410 ms late for 2 s, probably for the disk that they shared.
That rule's far p99 was 604, 659 and 731, against 627, 488 and 419, so it was dropped. One before it took the lesser of two looks' round trips, and a link of starved nodes still went to BBR in one run of three.

There was a second way, found by reading. Where BBR is the system's default, a program without privileges may not ask for CUBIC unless that is listed, and the refusal went unnoticed. It now asks for Reno, which is always allowed.

## A clean restart while another node is dead

With one of three dead, a restart needed the dead one's answer. A stopping node now leaves its position with others.

| Option | Verdict |
|---|---|
| A mark of a clean stop on its own disk | A copy of that disk has the mark too |
| Leave it with every member | Two later runs could each redeem it from a different one |
| Keep it after handing it back | The model loses a commit, with 1 ballot and 2 restarts |
| Void it only when the node asks | The model loses a commit, with 2 and 2: a run let in by a boot id may never reach the keeper |
| **One fewer than a majority keep it, once, until they log a boot id or a membership** | Holds in every case that the model reaches |

The model did not fault a single keeper among five nodes with 1 ballot and 2 restarts, and 2 ballots are out of its reach. Two keepers follow from the argument.
