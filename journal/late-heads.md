# Every node synced its page at once

In eight of 39 runs of the [mass failovers](mass-failover.md), heads had a p99 of 170 to 450 ms and few or none were held. The
seconds that had late results were the clue. Three runs had 0, 3, 6, 9, 10, 13, 16; then 6, 10, 16, 19, 26, 29, 32; then 2, 5, 8. A page lasts 3.2 s.

Every node synced a page's 11 MB some 20 ms after its end. With twelve relays and three exchange nodes on one disk that is 165 MB at
once, and the log's next fsync waits behind it. Nodes with disks of their own did it at the same moment too, so no majority was free.

## Where the time went

`fault-freeze --subscribers 120000 --relays 12 --duration 40s --ramp 30s` ran six times on an idle 32-core machine at 5562d49, with the sealer's
debug log, the disk's counters and a bare 4 KB write and `fdatasync` every 20 ms. In every other run a preloaded library put off each page's sync at random.

| Seen | Commit, ms | Bare fsync, ms | Cause |
|---|---|---|---|
| A page's first epoch, as built | Medians of 3, 16 and 14, against 2 elsewhere | Up to 26 | Up to 200 MB being written |
| The same, with syncs put off | 2, 2 and 2 | | |
| The second after the freeze, in one run as built | Up to 153 | Under 10 | Not the disk. Probably cores, as 40,000 subscribers moved. Only 81,600 were held |
| The seventh second, in one run with syncs put off | Up to 244 | 172 | The disk, for everybody. Why is not known |

So the failure did not recur by itself: that disk takes over 1 GB a second, which hides the burst. Capped at 400 MB/s, it gave the failure in every
run, with the same size and the same beat. I infer that the disk was that slow for a time in the eight runs. Nothing recorded it then, and the cause of such spells was not found.

## Options

| Option | Verdict |
|---|---|
| **Each node puts off a page's sync by a random time, up to three quarters of a page and at most 2.4 s** | Chosen. No format and no order of writes changes |
| Sync a page in small pieces | Not built. Fifteen nodes' pieces would still come together, and it takes more flushes |
| Relays never sync | Not built. A power cut could then tear any file, and the exchange's own pages would remain |
| The benchmark keeps relays' files in memory | Not built. It would hide what a local cluster does to its user |
| Preallocate the log, write it directly, or raise its priority | Measured before, [twice](exchange-log.md#preallocating-the-log-did-nothing), [to no gain](slow-disks.md#could-the-log-jump-the-queue) |

The cost is that a snapshot or a relay's checkpoint comes up to 2.4 s later, so the log is longer and a restart has up to 24 more epochs to redo. An exchange node's peak memory
rose by about 20 MiB in the small runs below. A flush or a stop does not wait. Nor does a backlog of 64 MiB, lest the log of a feed of millions of trades a second reach its limit.

## Before and after

e07460a and 31472f7 ran alternately on an idle 32-core machine, at 400,000 trades/s. Every run passed. Caps are `blkio.throttle.write_bps_device`, set once the history was
written. The last two rows are `kestrel --subscribers 2000 --duration 20s --history 10s --ramp 3s`. Times are p99 in ms, one for each run.

| Disk | Workload | Heads before | Heads after | Bare fsync after |
|---|---|---|---|---|
| Quiet | `fault-crash-few`, 57,000 on 10 relays | 22, 23, 29 | 16, 17, 33 | 2, 2, 6 |
| 400 MB/s for all nodes together | `fault-freeze`, as above | 251, 301, 257: **nobody held** | 39, 40, 45: all held | 7, 4, 4 |
| 50 MB/s for each node | One relay | 53, 59, 58 | 12, 10, 11 | 1, 2, 2 |
| A rival syncs 512 MiB every 2 s | Twelve relays | 115, 126, 112 | **138, 134, 139** | 124, 121, 125 |

The displaced subscribers' longest wait had a p99 of 147, 228 and 286 ms before and 223, 201 and 324 after in the first row. In the second it was 1,595, 1,340 and 5,936
before, and 755, 826 and **1,037** after. The host withheld 97 and 235 s of processor time in the last round.

Behind another program's writes the change does not help, and was some 20 ms worse in all three runs. Perhaps some node's page now meets every one of the rival's syncs. Those heads are about as late as a bare fsync, and the remedy is still a disk of its own.

Three single pairs came first, on a machine busy with builds. Heads had a p99 of 193 ms before and 21 after with the shared cap, and 94 and 51 beside a rival that never paused. With 125 MB/s for each node they had 12 and **124**, but in that run an
uncapped bare fsync took 102 ms.

## Wrong guesses

- **The history, still being written back.** It is synced as it is written, and the disk's counters were level some 20 s before the start. Whether its 13 GB slows the host's disk afterwards cannot be seen from inside.
- **The file system's journal.** The file system of the development machine has none.
- **Signing at a page's end.** From the commit to the offer it took 5 to 7 ms, outside the market's burst.

The two stalls with 10,000 symbols were not run again. They had one relay and a machine busy with builds, so [the earlier account](slow-disks.md) stands.

## So that the next one explains itself

The report now has `disk_ms`, a bare write and fsync at each epoch's end. Unlike the nodes' own count of slow writes, which starts at 100 ms, it has the same quantiles as the heads
and owes nothing to the product's code.
