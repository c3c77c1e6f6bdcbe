# Across two far hops, up to the whole network

**Problem.** The one passing run of 2 million had chosen machines, three tuning flags and round trips of 1 to 3 ms. These runs have default settings, machines as they came, and 40 ms with 0.5% loss
from the operator to each site and again to its subscribers, at MTU 1,500 with CUBIC. History was 75 to 90 s, so five-minute windows were full only late in a run. Clocks were set first, and drifted by up to 8 ms.

## The floor

All traffic passes through a single-threaded tunnel on each virtual machine. Bare datagrams (`examples/floor.rs`) passed at 90,000 a second with a p99 of 80 to 106 ms, and broke down at 160,000.
Half of about 130,000 is 19,000 subscribers a machine.

## Every run

None that was checked gave a wrong, repeated or falsely fresh result.

| Build | Subscribers; machines for relays and for them | Outcome |
|---|---|---|
| 5c82b4a | 140,000; 10 and 8 | **Collapsed.** None held, 10,694 refused, 2,896 results undelivered. Subscribers' machines had too few cores, and relays took their stalls for a full link |
| With 7cebf73 | 170,000; 12 and 9 | **Failed.** None held, 4,103 refused, 843 undelivered, and 70% on time 25 s after the cut |
| The same | 85,000; 12 and 9 | 84,931 held and 69 refused. p99 668 ms after the power loss and 560 after the silent cut; on time 4.1 s after the cut of everyone. The leader was lost 3 s late, which fails the run |
| e765273 | 200,000; 60 and 28 | **Lost.** The machines were given up before their reports were fetched |
| 51990a6 | 200,000; 60 and 28 | **No pass:** neither loss of power was injected. 199,989 held, 9 refused, wait p99 157 ms. Silent cut p99 652 ms; on time 3.8 s after the cut of everyone |
| 51990a6 | 2,000,000; 180 and 200 | **Collapsed** 8 s in, before any planned fault, and never recovered. None held, 400,603 refused. 906 million results checked and 892 million undelivered at the end |
| f897395 | 14,000; 5 and 2 | A rehearsal of 135 s. All held, wait p99 225 ms. p99 750 ms after the power loss and 744 after the silent cut; on time 3.3 s after the cut of everyone |
| ff3bd84 | 200,000; 60 and 28 | **No pass,** with every fault injected. 199,729 held and 177 refused, wait p99 228 ms. p99 660 ms after the power loss and 584 after the silent cut; on time 11 s after the cut of everyone |
| 25354a3 | 200,000; 60 and 28 | **No pass,** with the same faults in 135 s. None held, 40 refused and 4 unserved, wait p99 450 ms. p99 978 ms after the power loss and 556 after the silent cut; on time 14 s after the cut of everyone |

## Later runs

These have 65 s of history, exchange nodes of 6 cores, and every result checked. None had a wrong, skipped, repeated or falsely fresh one. Two senders of bare datagrams passed 120,000 a second to one machine with a p99 of 107 ms,
and 154,000 with 149 to 192. A machine's usual load was at most about 45,000. A machine that was to lose power first dropped all its packets. In the first three the leader only did that.
Times are p99 in ms for the two lost sites, and seconds until 99% were first on time after the leader's loss and the cut.

| Build | Subscribers; relays and their cores; seconds | Held; refused | Wait p99 | Power loss; silent cut | Leader; cut | Outcome |
|---|---|---|---|---|---|---|
| d3c94c1 | 200,000; 60 of 2; 135 | 199,996; 0 | 155 | 582; 543 | 1.2; 2.1 | No pass: four were behind |
| That with e783830 | 200,000; 24 of 3; 300 | 199,997; 2 | 185 | 586; 560 | 0.9; 4.0 | No pass. Overloaded liars refused two joiners. I also lost the load's report |
| 685b468 | **800,000;** 96 of 3; 135 | All; 0 | 208 | **638;** 564 | 1.3; 3.7 | No pass. It had [the truce](after-a-cut.md), and lacked [the quicker second step](delivery-margins.md) |
| 368d0f2 | 200,000; 60 of 2; 300 | All; 0 | 166 | 496; 502 | About 1; 2.1 | Passed, with two seconds at 91% some 46 s after the leader's loss |
| The same | The same | All; 0 | 162 | 526; 520 | About 2; 2.3 | Passed, with several lone seconds at 97 to 99% |
| The same | The same | All; 0 | 180 | **1,402;** 503 | About 1; about 5 | **Failed** |
| 8a74ac3 | 200,000; 60 of 3; 300 | All; 0 | 154 | 501; 476 | 0.4; 1.9 | **Passed** |
| The same | The same | All; 0 | 139 | 492; 519 | 0.4; 1.9 | **Passed** |
| The same | The same | All; 0 | 146 | 515; 451 | 0.6; 2.1 | **Passed** |

Before them, a rehearsal of 14,000 was spoilt when my script cut off all three exchange nodes. The last six had seeds 11 to 13 and 21 to 23, and each three shared their machines.
In the runs of 368d0f2 the report's `recovery_ms` says 11 to 48 s for the leader, and once 42 s for the cut, because it waits for the last late second before the next fault.

- **The failed run** tipped over for two seconds at the burst. The median relay went from 0.9 to 1.6 busy cores, with 0.2 withheld, and opened 980 leases in a second where 150 was usual. Epochs reached sites 330 ms late at p99, though the operator's relays had them after 58.
  What began it is not known. **The next three differ in both the build and a third core,** so they do not show that this is cured. One change to the relay's advice on spreading joiners came after them.
- **The judge was wrong about a move during a cut.** It ended the cut's trouble at the move, so one who then left before the cut's end was "behind". The report now [says what happened](../docs/benchmarking.md) to a few who are not held,
  which showed that for one subscriber of the second run. The first run's four were probably the same. Later runs have the mended judge, 2be01c3.
- **A relay overflows its own machine's queue** of 2,000 packets once a second at 9,000 subscribers. That doubles or trebles their loss, and [the rate does not learn it](delivery-margins.md#what-is-missed).
- **The liars are slow as well,** since forging fills their processors. Lone first results took up to 31 s, and lone waits after the cut up to 17 s. Those tails are not traced.
- **The whole was not run again.** At the density of the 800,000 it needs 240 relays and 380 machines of subscribers, nearly 2,000 cores, and about 500 core-hours for one run, two fifths of that while the machines start.

## The collapse of 2 million

Sixty sites had three relays each, on machines of 3 cores, and subscribers' machines had 4. The leader was killed, and did not lose power. Only 92 to 98% were on time in the first seconds. Medians over machines:

| Second | 7 | 8 | 9 | 12 | 20 | 30 |
|---|---|---|---|---|---|---|
| Mean time until the operator's relays had an epoch, ms | 41 | 57 | 42 | 39 | 47 | 48 |
| The same at a site | 74 | 107 | 162 | 433 | 974 | 75 epochs behind |
| A relay machine's cores, busy and withheld | 1.4 | 2.1 | 2.8 | 2.8 | 2.8 | 2.8 |
| Requests that a relay ignored | 0 | 91 | 17,396 | 21,691 | 17,768 | 17,051 |
| Its connections | 1 | 1 | 1 | 213 | 2,010 | 4,355 |
| A subscribers' tunnel, % busy | 59 | 73 | 78 | 77 | 80 | 82 |

My reading: about 160 ms of delay in one second of the feed made everyone overdue at once, and everyone searched. That filled the relays' processors, so their rebuilding fell
behind, which kept everyone overdue. Subscribers then turned to streams, until relays ran out of files. With 180 relays listed, a search keeps its full pace for 90 s.

I sized it wrongly too. Tunnels were 60% busy at 10,000 subscribers, where 9,400 had taken 43% with 12 relays: more peers make smaller batches. The simulation says that they need room for three times the demand.

[False alarms](false-alarms.md) has what the simulation then showed, and what was changed. The run has not been repeated, as it took about 200 core-hours.

## A tenth, after those changes

At ff3bd84 the exchange's nodes had 6 cores, relays' machines 2 and subscribers' 3. History was 65 s. A machine that lost power first dropped all its packets, so that the fault began on time and sent no resets.

- **Late epochs tipped nothing over.** After the leader was gone, epochs were 200 to 300 ms late at 228, 238 and 273 s. Each time about a fifth of one second's results were late, and the next second had 98.9% or more on time.
  Two of the three were already late at the operator's relays; with two nodes left, either one's stall holds a head up. The report's `recovery_ms` counts such seconds, and so says 59 s for the leader and 44 for the cut. Results were first on time after 2 and 11 s.
- **The cut took 11 s, against 3.8 at 51990a6.** Subscribers' machines were full for about 4 s, with 2.5 cores busy and 0.4 withheld. Relays were 55 to 65% busy, yet the median one ignored 1,000 requests a second, and some refused subscribers.
  I think that the new door took the queue in front of the subscribers for load of its own. That guess was wrong, or not the whole: 25354a3 lets resumes in regardless, and took 14 s.
  There the median subscribers' machine was clear after 7 s, and the busiest was still full after 11. So verifying the catch-up may be the limit on 3 cores. The machines differed from 51990a6's, and no run separates the two causes.
- **The burst was worse at 25354a3:** 39% on time in its worst second, against 88%. That was not traced. In the short run it is enough to put every class's p99 past 250 ms.
- **The wait p99 rose from 157 to 228 ms.** The median was 118, of which the feed took about 60 and the second hop 20. Relays at a third of their processors still spread an epoch's updates over 30 to 45 ms.
- **Subscribers move needlessly:** 156,806 times in five minutes, to a relay that won a race, though the honest ones were alike.

## What the smaller runs taught

- **Half of the floor was the wrong size.** A search costs five packets a step, four times a second, which is six times a subscriber's usual traffic. A tunnel that was 65% busy
  stayed full for 30 s after one hiccup. At 43% it recovered. [Failover](failover-rules.md) now makes steps cheaper behind a queue, but a stale search may not be slowed.
- **One relay's "full" paused a joiner for 4 to 8 s** while ten others had room. It now takes four.
- **Every 256th epoch was 120 to 190 ms late,** as all lanes ended a span together. They now [take turns](rebuild-cost.md).
- **The benchmark watched the wrong heads** once the operator's relays were the upstreams. `bench load --exchange` names the nodes.
