# Members that are slow, or far

All figures are from `crates/lab/examples/acks`, with three processes at 400,000 trades/s, on four cores of a shared machine. With `--round-trip` each node has a network
namespace of its own, with CUBIC and an MTU of 1,500.

## A slow follower stopped all trading

openraft puts off a purge while a follower is being sent those entries. A dead follower's stream fails, so it holds nothing up. A slow one's never does, and the
leader's log reached its limit after two minutes.

| Option | Verdict |
|---|---|
| Read old entries from disk for it | The disk fills in place of memory, and the follower falls behind for ever |
| Cut it off once the log is large | It serves a feed that is a minute old, and is that far behind if the other follower dies |
| **Cut it off when its oldest unanswered entry is due to be dropped** | Kept. It then gets the snapshot, exactly as after being dead |

With a link of 6 MB/s to one follower, acknowledgements took 110 ms (p99) for the next 30 s, against 112 before, and the leader's log stayed under 80 MB.

## Pipelining

Requests now stream, and the follower takes them without waiting for the fsync of those before. Requests of 4 MiB had made up for the waiting. They now only hurt,
since the probes that find a returning follower's place go one at a time: they are 256 KiB, and the follower's hint, which was being thrown away, spares most of them.

With members 20 ms apart, it took an epoch's acknowledgement from 62, 72 and 69 ms after its end to 46, 50 and 49 (p50). Two round trips are 40. Side by side it changed nothing that could be measured.

## A leader that alone is slow

The old rule handed over only when nothing at all was applied for a second. Now every node judges itself, and a leader gives way when it has been slow for 500 ms while a
majority without it says that it keeps up.

| Slow | How a node sees it | Longest acknowledgement |
|---|---|---|
| Disk, or signing | A write, or a committed entry, has waited 250 ms | Tested for the hand-over, not timed |
| Processor: it runs 2 ms in 50 | Its timers are late | 0.3 s. Without this sign, 1.8 s and no hand-over in 8 s |
| Link: 6 MB/s | Commits are late although all keep up | 1.8 s; 2.0 and 4.9 s before the change below |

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
| 20 ms | 0.49 and 0.68 s, of 5 | 0.9 s |
| 120 ms | 1.6 and 2.7 s, of 4 | Publishers were dropped over and over |

At 120 ms a returning member took 5 to 8 s to catch up, probably because Linux's socket buffers of 4 MB leave little above the feed's 10 MB/s.

At 40 ms and 0.5% loss, CUBIC's usual formula gives 0.6 MB/s, so both ends ask for BBR. Then the whole rate was acknowledged, 130 ms after the epoch's end (p99 367), and with publishers
as far away 163 ms (238); one run each. Nearly every epoch loses a packet and waits a round trip for it. An erasure code, as on the feed, would spare that, but members are meant to be near.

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
