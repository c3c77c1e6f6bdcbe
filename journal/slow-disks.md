# A stall that was the disk

Two runs of `wide-symbols` with 10,000 subscribers stalled at the exchange, with head p99 of 0.8 and 1.9 s, on a machine busy with
builds ([query shapes](query-shapes.md)). The suspects were the log's fsync behind other writes, a new log file, a snapshot or purge, an
election, and the load generator. Nothing had been logged, which was a fault of its own.

## Reproducing it

The same command and seed ran beside a rival that wrote files, synced them and removed them. The sealer's debug log gave each stage's time.

| Rival | Head p99, ms | Slowest commit, ms | From there to the offer, ms |
|---|---|---|---|
| None | 33 | Under 80 | |
| 4 GiB in one file | 246 | 324 | 12 |
| 11 GiB in one file | 321 | 339 | 12 |
| 9 GiB in 16 files at once | 776 | 861 | 1 |
| The same, after the changes below | 730 | 758 | 15 |

All the time is before the commit, on all three nodes alike, at any place in a page, and with no election. In the last run single writes
of the log took up to 414 ms. A commit waits for the write under way and then for its own, and the three nodes of a local cluster share one disk.
That gives the first figure. The 1.9 s was not reached, and nothing of ours was found that happens in the twelfth second, so that both runs
stalled then is taken for chance.

## Could the log jump the queue?

Four writers each synced 44 KB every 5 ms, side by side, while a rival synced and removed 7 GB. Two runs, in ms:

| How | Mean | Max |
|---|---|---|
| Append and `fdatasync`, as built | 14.1, 16.2 | 277, 287 |
| Overwrite an old file | 13.7, 15.6 | 277, 263 |
| `O_DIRECT` and `O_DSYNC` | 12.8, 15.3 | 192, 263 |
| Append in the real-time I/O class | 13.9, 15.8 | 224, 198 |

None escapes the wait, which seems to be in the virtual disk's own queue. So the remedy is a disk of its own, and the node now says so: it
logs and counts slow writes, and after a second its status names the folder.

## What was ours

The tests' disk was taught to hang, to see whether the product makes a pause worse than it is.

| Hung | Before any change to the write path |
|---|---|
| One node's disk, the leader's too | Nothing stopped |
| Every disk, for 0.5, 1.5 and 3 s | No election |
| Only the syncs of history, on every node | **Signing stopped at the second page's end, and the lead changed 117 times in two minutes** |

One thread wrote each page and then synced it, and handing over the next page waited for that thread. So a sync longer than a page,
3.2 s, stopped the feed although the log was healthy. Each leader then took its own signing for stuck, and gave way to another with the same
trouble. A relay, which promises no durability at all, would have stopped its live feed in the same way. This may be what made 1.9 s out of
a long writeback, but that is a guess.

A page must be *readable* before it leaves memory, and only the snapshot needs it *durable*. So syncs moved to a second thread, which may fall 256 MiB
behind. With that, 1,000 more trades were signed within 14, 36 and 41 ms of the end of the three pauses above.

## A pause of every disk did move the leader

"No election" above was luck. A stuck leader handed over if anything was committed and not applied at that instant, and the pauses of
a test ended close to its checks, which come once a second. The test failed on a busy machine, and was then run twelve or fifteen at a time on four shared cores.

| A stuck leader hands over if | Runs with an election |
|---|---|
| Anything is committed and not applied | 70 of 96, each by a hand-over |
| It also applies nothing for 250 ms more | 4 of 240, and by a hand-over in the two that were traced. Probably its own disk had stopped one entry before the others |
| **All that it proposed is committed, and it then applies nothing for 250 ms** | 0 of 300 |

That rule has since given way to the one for a leader that alone is slow, which can still move the lead after such a pause. On three cores of a host with a load of about 75, the test passed in 15 of 15 runs by itself, and in 11 of 30 with three at a time.
Each of those failures was a hand-over for `signing`, with the disks working again and the leader's timers taking 60 to 130 ms for 50. Probably the leader, whose one thread also serves the publishers, works the backlog off later than its followers. That was not traced. A build from before quotes failed as often, in 8 of 12 runs.
A leader now gets 2 s for the backlog of a pause that the others shared. In alternated runs of three at a time, the test then passed 12 of 12, and 9 of 12 without that.
