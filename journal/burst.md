# The way of an epoch in a burst

**Problem.** At 1.2 million trades/s, 60 far sites on 2 cores had an epoch after 92 ms, and 154 at p99, where 150 is allowed. With subscribers on those cores the p99 was 426.
A follower also applied a commit 120 to 150 ms late about once a minute, which is everyone's delay when only two nodes are left.

## Where the time goes

`examples/proofs -- stages 1200000 1000` times each stage on one core. An epoch is 120,000 trades, a body of 822 kB, and 246 kB [in columns](feed-columns.md). These are typical medians in ms on a busy machine,
whose speed varied by a third between runs. The limit is the share that a profile gave to SHA-256, which the format fixes.

| Stage | Where | Before | After | Limit |
|---|---|---|---|---|
| Index | Exchange, before anything is sent | 16 | 11 | 1.3 |
| Pack and code | Exchange, then | 5 | 5 | |
| Repair, restore and check | Each hop, before it passes the body on | 11 | 9.5 | 2.2 |
| Rebuild | Each site | 16 | 14 | 1.3 |
| The same at a page's end | | 55 | 55 | 11 |
| Sign the cut | Exchange, once the head is recorded | 9 | 9 | |

A copy takes 2.5 ms at 100 MB/s. Past the tallies, which were two fifths of a rebuild, no function but SHA-256 has a tenth of any profile. So the larger gains were in the tail, and not in these stages.

## The tail

**Memory that was never used.** These virtual machines get a page from their host only when it is first touched, at about 2.7 ms a megabyte. A burst triples what a node holds, so in those seconds page faults were a quarter
of rebuilding and up to three fifths of the feed's thread. [Keeping freed memory](relay-memory.md) does not help the first burst. A thread at the lowest priority now touches what the allocator would hand out next (2c13003).
Two alternating runs of a burst of 3 s, both with freed memory kept:

| | Without | With |
|---|---|---|
| Exchange: ms of faults in the threads that an epoch waits for | 833, 845 | 125, 4 |
| Relay: the same | 163, 225 | 31, 11 |
| Memory, MiB: exchange; relay | 547, 541; 287, 289 | 635, 649; 416, 408 |

The faults still happen, on idle time. Where memory is cheap to touch, this buys little for its 90 to 130 MiB.

**History before results.** Writing a burst's page took a core for 100 ms, from the moment when the page's last epoch was to be served, and at a higher priority than serving. It now has a lower one (967cee0). That was not timed with subscribers.

**One overflow, a minute of BBR.** The leader's interface dropped 763 packets at once in a burst. All six later stalls of its followers fell in the next 60 s, at least 10 s apart on each link, and none in the 39 s after.
A second run had 818 drops and then four stalls. That fits [the rule that chooses BBR](slow-and-far-members.md#one-lost-packet), which counted each packet as a loss of its own; no socket was inspected.
A look now counts at most ten more than the look before the last (e020bce). **That was not enough:** with it, a run that overflowed in three different seconds had the stalls again.

So the leader needs room: it sent 78 MB/s, mostly the same rows to two followers. They now go through `zstd -1` (bfae03a). Three alternating runs of `acks` at 400,000 trades/s, with all on five cores and no limit on the line:

| | Plain | Compressed |
|---|---|---|
| MB in 8 s, of which about 79 are the publisher's | 235 | 112 |
| Committed, p50 ms | 2.4, 2.7, 2.3 | 3.3, 3.1, 2.5 |
| Offered, p50 ms | 23, 25, 21 | **30, 28, 22** |

By zstd's own benchmark it costs the leader 0.08 core a follower in a burst. Real rows will compress less than synthetic ones, above all with a `ref`.

## The stages

Each gain is the median over that of an unchanged stage of the same run, in three runs. All builds reached the same last head.

| Change | Gain |
|---|---|
| Index with one pass for the units and one for the tiers, move each trade once a split, write trees backwards, and divide by multiplying (b1bac21) | 31 to 33% of indexing |
| Restore a leaf and its summary in one pass (29eff10) | 8 to 18% of restoring |
| Do not hash a restored body again (the same), and count like trades together before tallying them (2422be0) | 6 to 19% of an ordinary rebuild. None at a page's end |
| Split a leaf into columns by decoding it, in place of copying bytes | A fifth slower, so it was dropped |
| A smaller table or window for zstd's search | At best 8% of packing; a small window doubled it. Dropped |

With real processes on loopback, one node on three cores and a relay on two, a burst's epochs were rebuilt after 47, 40 and 48 ms at d3c94c1, and after 38, 38 and 37 with all but the compression. The latest of 24 took 70, 62 and 100 ms,
against 66, 56 and 66. The second build also sends columns, which on loopback only cost time.

## Not built

| Option | Why |
|---|---|
| Tally a lane's page after its epoch is served | It would take about a quarter off an ordinary epoch, and nothing off a page's end, which is the p99 |
| Sign the packed body, so that a hop passes it on before restoring it | About 8 ms in a burst. The body would have to be restored lazily, off the feed's thread |
| Restore on several threads | The rebuilding threads may be busy with the epoch before, and passing on must not wait for them |

**Missed.** A page's end is no cheaper: about 35 ms on two cores, and over 100 with 10,000 symbols. So 60 ms at p99 for that market is not shown. Its page's end still gives lanes their places on one thread, in 4 ms or more.
