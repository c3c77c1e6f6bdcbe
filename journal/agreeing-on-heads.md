# Agreeing on a head before signing it

A head is now [recorded in the log before it is signed](recording-heads.md), which is the second option below.

## The problem

Every node signed whatever it had built. One follower restarted on a build that lays trees out differently signed every epoch a second way, and
went on doing so after the rollback, since its snapshot held its own wrong head. And three nodes put back from copies of their folders agreed
with each other perfectly, lost an acknowledged trade, and signed its epochs again.

## One node that differs

| Option | After the `Seal` commits, it costs | Verdict |
|---|---|---|
| Only the leader signs | Nothing | One bad leader forks the feed, and followers can no longer serve it |
| Commit each head to the log, then sign | A round trip to collect digests, another to commit, and an fsync | Safe for any number of builds. A slow disk would delay every epoch twice. Reasoned, not built |
| Members stream digests to each other | One round trip on the leader; nothing on a follower of three, which has the leader's by then | Not enough alone: nodes that all restart on a new build agree on new heads for the epochs that they replay |
| **Stream digests, and log each signed head afterwards** | The same | Kept |

The logged heads turned out to solve a second problem. A node that replays its log needs digests that the others no longer remember, and now finds them
in the log itself. So members remember only 512 heads, and the leader closes at most 256 epochs beyond the last logged one.

The first sketch waited for agreement epoch by epoch. A day's outage is 864,000 epochs, so that is a day's round trips. A head names the one before by
its unsigned digest, so drafts can be chained without signatures, and agreement on the newest covers all.

From an epoch's end to its first acknowledgement, p50 in ms, in three alternating runs of 12 s at 400,000 trades/s. The three nodes shared four cores of a busy machine.

| Members | Each signs alone | Agreeing first | And with [pipelined replication](slow-and-far-members.md) |
|---|---|---|---|
| Side by side | 8.8, 6.9, 10.6 | 12.2, 10.0, 13.7 | 14.1, 7.6, 12.1 |
| 20 ms apart | 34, 38, 42 | 62, 72, 69 | 46, 50, 49 |

So agreement costs 3 ms side by side, where the leader waits for a follower that shares its cores. At a distance it costs a round trip, and cost half of one more while the news of
a commit waited for the answer to the last request.

### Where the time goes

Three nodes on 13 cores of a quiet machine, with 1,000 symbols. Each figure is the median of three runs' p50, in ms after the epoch's end, over all nodes:

| Trades/s | Committed | Built | Agreed | Offered | Its p99, each run |
|---|---|---|---|---|---|
| 400,000 | 2.2 | 12.5 | 13.2 | 17.7 | 76, 33, 33 |
| 1,200,000 | 2.9 | 26.1 | 27.6 | 31.9 | 69, 96, 41 |

So with cores of their own, agreement costs 0.7 and 1.5 ms. Four fifths of the time is building the trees and signing the cut, whose signatures were still made on four threads. Tried or weighed for the rest:

| Idea | Verdict |
|---|---|
| End the epoch by a thread's sleep, as Tokio's timers are up to 2 ms late; and time entries so that the `Seal` finds the disk idle | Kept. A lone node now commits 1.1 ms after the end. On a busy machine the gain was lost in the noise |
| Sign with ring | 20.4 µs a signature, against dalek's 19.9 |
| No huge pages, whose zeroing showed in the profile | Offered after 18.4 ms, against 17.7 |
| Build an epoch while its `Seal` commits, or sign while waiting for agreement | Not built. They would gain 2 ms and under 1 ms, and would bring uncommitted trades or unagreed heads to the signing thread |

## Nodes that are all old copies

Only relays can know. Two questions were open.

**Who asks whom.** Relays could show their heads when they connect. But the leader must judge a head against a log that is certainly current, which takes a
commit after the head was seen, and a restored exchange's relay list may be old. So the leader asks: at a cold start, and every 5 s later.

**How to take history back.**

| Option | Verdict |
|---|---|
| Halt, and leave it to the operator | There would be nothing that the operator could do |
| Replay every missing epoch through the log | A day is 260 GB, and a relay that has expired the first of them makes it impossible |
| Jump to the relay's checkpoint, then follow in further entries | A leader that dies in between leaves a log that ends before signed epochs |
| **One entry with the checkpoint and the open page's epochs** | Kept. Older files follow from relays as they do from members, each checked against the head |

A restored log can also end in entries that were never committed in the true history. That is why a node signs on its members' word only after the
relays have been heard, and why a take-back may drop unsigned epochs.

Whoever holds the abandoned side of a fork could halt the exchange for ever, and so could the thief of an old key. One rule covers both: heads under an earlier key
say nothing. `keys rotate` is therefore also the way to give a history up.

The streams' row counts cannot be rebuilt from a relay, since the feed does not say who published a trade. If any trade is taken back, every stream is forgotten, and a
resume is refused with that reason.

That refusal covers names never used, since any may have been. A job that always passes `--resume` would thus fail for ever, so the message names the way out, a new publisher.

At 400,000 trades/s, a backup of 12 s of history took 0.4 to 0.9 s. Every node was erased 12 s later, with the publisher running. All were on time 1.4 to 1.5 s after their start and had all history
after 2.8 s, with each of about 9.7 million acknowledged trades (three runs, one relay, quiet machine). One that is acknowledged and has reached no relay when all disks go is lost, and its publisher is told.
