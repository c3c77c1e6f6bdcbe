# Workloads that look like an audience

**Problem.** The standard mix gives each subscriber one light query, by datagram, on one shared path, connected before the start. Relays that held it failed four of nine workloads that were closer to real audiences.
The workload format could not even describe such an audience, and the report could not say whether relays or the benchmark had made a run late.

The figures below are from small runs on four cores of a machine that other work kept busy, at load averages of 30 to 210. Trust the bytes and the counts, and not the processor times.

## What an age should mean

A crowd that has just connected differs from a settled one in two ways. Nobody leaves until the shortest stay has passed. And every window still holds trades from before its subscriber came, so the relay must send what leaves it.

| Option | Outcome |
|---|---|
| Connect the crowd one window early | Not built. It adds five minutes to every run of the standard mix. |
| Hand the subscriber a made-up old cursor | Not built. The verifier would lack what such a subscriber had seen, so it needs a way into the product that skips verifying. |
| Start each query up to one window in the past, and catch up in the ramp | Chosen. It uses only what any client can do, and every replayed result is checked. |

The standard subscribers were run with five minutes of history, 20,000 trades a second and 2,000 subscribers, for 12 s after a ramp of 12 s. Seeds were 1, 2 and 3.

| | No age | `age = "3h"` |
|---|---|---|
| Bytes a second for each subscriber | 1,250; 1,224; 1,253 | 986; 964; 988 |
| Bytes in a watchlist's result | 2,537; 2,496; 2,645 | 1,531; 1,518; 1,559 |
| Relay cores | 0.093; 0.103; 0.098 | 0.097; 0.099; 0.096 |
| Results to check | 112,000 | 799,000 to 848,000 |

So a young crowd overstates bytes by about a quarter. No change in processor time showed at this size. The price of an age is a busy ramp.
It does not fill a window that is longer than the history: a day at 400,000 trades a second would take 1.2 TB to check. The 24-hour windows of `audience.toml` therefore never have anything leave them.

## A path for each subscriber

The kernel here has no netem, so a carrier between two TUN devices delays packets. It had a queue in order of sending, which works only if all packets have one delay, and one lock that every packet took.
Each queue's thread now keeps its packets in order of arrival, and finds the path by the subscriber's address. Subscribers go round 65,536 addresses as before, unless the workload has paths. Then each has its own.

With 7,000 far subscribers and 21,000 packets a second, the old carrier took 0.29, 0.21 and 0.29 core, and the new one 0.16, 0.24 and 0.19, run alternately. The wait p99 was 79, 75 and 74 ms before, and 98, 127 and 73 after.
The machine's load was about 200, so neither difference is established. At 8 to 11 µs a packet, 200,000 of `audience.toml` would need 15 to 20 cores for the line alone. That size needs separate machines.

On separate machines the benchmark could have put each swarm behind a carrier and translated its addresses. That would change the host's forwarding and firewall, and add connection tracking as one more thing to fill up.
Instead, a path or a share of a fault belongs to a whole machine, and whoever runs the test imposes it.

A wait is judged without the part of its round trip beyond 40 ms. This is lenient: a pushed result travels only one way, so at 150 ms it is delayed by 55 ms more than at 40, and is allowed 110. A repaired one is delayed by 165 more.
The report keeps the plain waits beside the judged ones, and first results and failovers get no allowance.

## A region's loss

The first version paused a third of the relays and left the others on the same cores, so the loss cost no capacity at all. Giving each region fixed cores would not have been enough either. The kernel would go on receiving
the survivors' requests on the lost region's idle cores, and that work is what tips a relay over. So the fault moves the survivors, and the kernel's work for them, to the cores that are left.
This errs on the harsh side, since packets to the lost relays are received on those cores too.

## Saying what the limit was

A busy swarm does not show that the swarm made anything late, so processor use alone was not used for it. Each result instead records how long it waited for a swarm thread, the line records how late it ran,
and the machine's counters are read each second. A sign counts only in a second whose results were late.

| Planted trouble | On time | Verdict |
|---|---|---|
| One swarm thread for 15,000 subscribers | 55% | The swarm in 7 of 8 late seconds, and the machine, which was in fact shared |
| A flood of other packets through the line for 3 s | 74% | The line alone, in 4 of 5 late seconds |
| Five exchange nodes, the line and the swarm on one core | 30% | The machine and the swarm, in all 28 seconds |
| Two fifths cut off for 60 s, with room everywhere | 77% | None |

One run held everyone and charged relays 1.3 cores for 300 subscribers, because other programs ran on their cores. That sign is now reported even when nothing is late.
The thresholds are estimates, and have not been tuned on a quiet machine. A sign shows that two things happened together, and not which caused which.

Results that are still owed at the end used to count as skipped, which read as a broken promise. They now have their own count. They still fail the run, or a subscriber that is stuck for good would pass.

## Comparing builds

Running another build's nodes on a folder that this build wrote would keep the history instant, but works only until a stored format changes. So the other build runs its own `init` and its own load generator, and history takes its real time.
Relays then follow that history and do not fetch it, so both sides of a comparison should be run in this way.

## The held-back workloads

Each was run once, with 400 subscribers on a small market, to see that its faults strike and its results are checked. None was changed afterwards.

## A first find

350 subscribers with one result an epoch were run 200 ms away with no loss. By datagram, each sent 1.1 packets a second and was sent 10. As browsers, each sent 32 and was sent 28.
The figures were the same for 6400c78 on its own line as for the new line, so the line is not the cause. [The cause](retry-budget.md#browsers) was a loose first bound.

## First marks of 0.3.0

The benchmark of e18543d8 ran the nodes of 6400c78 with `--nodes`, on a 32-core AMD EPYC virtual machine. To save time, two runs went side by side on 16 cores each.
That was a mistake: most reports name the swarm, the line or the machine as a limit, and **only the rows that name none are marks**. The rest need a whole machine.
During the rows marked *, the host also withheld one to two cores on average. `morning` and `hour` were not run.

| Workload and flags | Held | Refused | On time | Late seconds | Groups' wait p99, ms | Relay cores | Limit named |
|---|---|---|---|---|---|---|---|
| `audience --wire --subscribers 18000` * | 0 | 5,613 | 46.2% | 40 | 5,373 to 9,254 | 3.00 | Swarm, machine |
| | 18,000 | 0 | 100% | 0 | 139 to 178 | 1.83 | |
| | 18,000 | 0 | 100% | 0 | 116 to 145 | 1.81 | |
| `tipping --wire --relays 6 --server-cores 1 --relay-arg=--threads=1 --ramp 42s --subscribers 23000` * | 0 | 6,807 | 55.2% | 40 | 1,754 to 3,202 | 0.95 | Swarm, machine |
| 0.79 of the core before the fault | 0 | 0 | 47.5% | 33 | 4,496 to 18,202 | 0.96 | |
| Already full before the fault | 0 | 4,292 | 67.6% | 40 | 2,288 to 3,018 | 0.92 | |
| `bell`, like `tipping` but `--ramp 1s --subscribers 20000` * | 0 | 9,201 | 57.9% | 66 | 11,066 to never | 0.98 | Swarm, machine |
| | 0 | 5,897 | 47.2% | 64 | 7,539 to 30,592 | 0.98 | |
| | 0 | 6,810 | 68.5% | 69 | 9,869 to 12,000 | 0.98 | |
| `heavy --subscribers 12000 --relays 2` * | 0 | 1,254 | 70.6% | 40 | 1,131 to 24,474 | 7.10 | Swarm, machine |
| | 0 | 24 | 76.3% | 34 | 1,008 to 22,938 | 7.33 | Swarm, machine |
| | 0 | 1 | 81.7% | 31 | 740 to 17,843 | 7.50 | Swarm, machine |
| `chains --subscribers 4000 --relays 2 --exchange 1 --ramp 15s` * | 0 | 0 | 75.8% | 20 | 1,978 to 1,994 | 3.55 | Swarm, machine |
| | 0 | 0 | 81.4% | 18 | 1,430 to 1,437 | 3.16 | Machine |
| | 0 | 0 | 64.4% | 24 | 2,245 to 2,261 | 4.04 | Machine |
| `screens --subscribers 10000 --relays 2 --ramp 30s` | 10,000 | 0 | 99.9% | 0 | 69 to 200 | 1.47 | |
| `tipping-halt`, like `tipping` but `--subscribers 21000` * | 0 | 6,189 | 26.7% | 80 | 4,112 to 6,944 | 1.00 | Machine |
| `region --subscribers 24000 --relays 6 --server-cores 6 --exchange 5 --ramp 30s` * | 0 | 14,163 | 2.2% | 45 | 2,379 to 4,653 | 3.95 | Line, machine |
| `tunnel --subscribers 12000 --relays 6 --ramp 20s` * | 0 | 228 | 74.4% | 76 | 373 to 678 | 3.33 | Line, machine |
| `restarts --subscribers 12000 --relays 6 --exchange 5 --ramp 20s` | 0 | 1,214 | 46.3% | 145 | 5,082 to 45,030 | 4.07 | All three |
| `held-back/auction --subscribers 9000 --relays 3 --ramp 30s` | 9,000 | 0 | 97.7% | 3 | 118 to 138 | 1.90 | Line |
| `held-back/coins --subscribers 16000 --relays 4 --ramp 25s` | 0 | 0 | 97.8% | 4 | 280 to 369 | 2.30 | Line, machine |
| `held-back/commute --subscribers 20000 --relays 4 --ramp 25s` | 20,000 | 0 | 95.8% | 31 | 80 to 128 | 2.08 | Line |
| `held-back/outage --subscribers 25000 --relays 9 --exchange 5 --ramp 20s` | 25,000 | 0 | 98.9% | 6 | 96 to 184 | 2.39 | Line |

The only failures that the reports gave were results still owed at the end, in the first runs of `bell` and `heavy` and in `region`.
