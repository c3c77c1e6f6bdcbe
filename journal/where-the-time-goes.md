# Where the time goes at full size

**Problem.** The next speed work should be chosen from a run of the whole job, and release 0.5.0 had never been run with 2 million subscribers. One machine cannot hold even [a tenth](a-tenth.md).
These were the questions for separate machines.

1. With 2 million subscribers of `scale.toml`, which part of a result's wait is computing, sending, disk and waiting, and which machines are last?
2. Why did [a cut of a share of the subscribers](a-million.md#the-harder-crowd) hit nobody there?

## The run

Build 3406a7ba ran the five minutes of `scale.toml` once, with default settings and 65 s of history. Both hops had round trips of 40 ms and 0.5% loss each way, at MTU 1,500 with CUBIC.
There were 3 members of 6 cores, 20 of the operator's relays of 3, 240 listed relays of 4 in 60 sites, and 236 subscribers' machines of 4. That is 1,986 cores, of which 1,062 were busy or withheld.
I had wanted 671 machines of mostly 3 cores, which is the density that passed before, and could have only 500. All traffic passes through a single-threaded tunnel on each virtual machine. Clocks were set first.

**It failed, and held nobody,** because every group's wait p99 was 478 to 511 ms. Nobody was refused, and 93.0% of all results were on time, faults included. No second reached 99%.
All 1,906 million results were checked, and none was wrong, skipped, repeated or falsely fresh. No trade was lost. Subscribers got 1,381 bytes a second each, and 26 Gbit/s in all with headers.

## The table

Each row takes one figure from each machine, and then gives the machine at the middle, the one at 90%, and the last. Times run from the epoch's end, in ms.
The relays' rows are from seconds 40 to 115, when no fault struck, and their p99s are interpolated within a histogram's buckets. The subscribers' waits are the whole run's, without those that a fault disturbed.

| Phase | The limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| The head is signed: typical; p99 | 17 | 29; 112 | | | |
| The operator's relay has rebuilt it: typical | 18 | 34 | 37 | 62 | 25 |
| The same, p99 | | 67 | 153 | 187 | 34 |
| A listed relay has rebuilt it: typical | 38 | 65 | 79 | 165 | 86 |
| The same, p99 | | 108 | 255 | 1,064 | 809 |
| **The subscriber has verified its result: typical** | **58** | **126** | 134 | 343 | 209 |
| **The same, p99** | | **283** | 528 | 4,902 | 4,374 |
| A joiner's first result: typical; p99 | | 370; 1,941 | 393; 2,402 | 687; 7,066 | |
| 75,706 lose their relay: longest wait, typical; p99 | | 336; 535 | 369; 624 | 6,022; 12,102 | 11,478 |
| The leader loses power: seconds until 99% are on time | 0.3 | 3 | 3 | Never | |
| Everybody is cut off for 5 s: the same | | 6 | 7 | Never | |

The limit of 58 ms is 40 ms on the two hops, about 6 ms for two round trips among the members, and about 12 ms to build an epoch once. It assumes that relays rebuild while the exchange does, and that proving and verifying one result take under 0.2 ms.
So the typical wait is 2.2 times the limit. The limit for the leader's loss is its election timeout. Over all subscribers together, the typical wait was 128 ms and the p99 489.

These are each machine's cores in seconds 40 to 115, from the kernel's counters. *Sending* is the node's own time in the kernel, and all else that ran, which is nearly all the tunnel.

| Machines | Cores | Computing | Sending: own; tunnel | Waiting for the disk | Withheld by the host | Idle until the next epoch |
|---|---|---|---|---|---|---|
| The 3 members | 6 | 0.84 | 0.27; 0.70 | 0.17 | 0.28 | 3.74 |
| The operator's 20 relays | 3 | 0.24 | 0.15; 0.87 | 0.02 | 0.22 | 1.49 |
| Honest relays, the first 90% | 4 | 0.29 | 0.28; 0.76 | 0.00 | 0.21 | 2.45 |
| Honest relays, the last 10% | 4 | 0.30 | 0.28; 0.55 | 0.01 | **1.25** | 1.62 |
| The 24 liars | 4 | 2.00 | 0.13; 0.36 | 0.00 | 0.11 | 1.39 |
| Subscribers' machines, the first 90% | 4 | 0.84 | 0.25; 1.25 | 0.00 | 0.13 | 1.52 |
| Subscribers' machines, the last 10% | 4 | 0.94 | 0.31; 0.88 | 0.00 | **1.18** | 0.69 |

## Why the last were last

- **Their hosts took their cores.** The last tenth did the same work as the rest, and lost over a core each. Among subscribers' machines, the share of late results and the time withheld have a correlation of 0.86. That tenth had 63% of the late results in those seconds.
- **A starved relay keeps its subscribers.** The slowest relay's typical epoch was 100 ms later than the median's. Its subscribers get late results that are never overdue enough to move them, and every subscribers' machine has some.
  That probably explains why even the 148 machines that lost under 0.15 core had a p99 of 280 ms. I did not separate the waits by relay, so it is not shown.
- **The faults were not the trouble.** On the median machine the displaced waited 607, 620 and 535 ms at p99, where the goal is 600. The whole run's 3.1 to 4.4 s come from the starved machines.
- **After the cut the subscribers' machines were full,** with 3.6 of 4 cores busy at the median, while relays' machines had 2.2.

## What follows

1. **Sending is most of the work.** An honest relay's machine spends 1.04 cores on packets for 0.29 on computing. So fewer packets and bytes come before cheaper proofs.
2. **The tail decides the verdict, and it is slow machines.** Subscribers must leave a relay that is steadily slower than others, and a relay that is starved should shed them. No rule of the product can mend a starved subscribers' machine, whose 8,475 subscribers share its fate.
   A passing run needs hosts that withhold less, or a smaller share of the subscribers on each.
3. **About 60 ms pass between a relay's rebuilding and a subscriber's verdict,** of which 20 are distance. The relay's own queue was about 20 at most on the median relay. The rest is in the two tunnels and the swarm's threads, which this run does not separate.
4. **Liars cost the benchmark 51 of the 175 relay cores,** so a figure for each core must leave them out.

The run took 665 core-hours: 256 while the machines started, 110 to copy the program and set the network up, 240 for the run and its check, and 60 to fetch the reports.

## The cut that hit nobody

Twelve machines showed it again: a cut of two fifths for 8 s gave a longest wait of 0.9 s. Each seat asks the kernel for a port within a band, and the firewall drops that band.
The bands lay in Linux's default range of 32,768 to 60,999. These machines give out 16,384 to 32,767, and the kernel silently ignores a wish from outside its range.

The bands now divide the machine's own range, and the test of several machines uses that other range. The merge had passed the void cut because other faults had made as many results late. It now also requires that the waits last half as long as the cut.
