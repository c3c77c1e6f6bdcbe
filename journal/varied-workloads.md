# Nine varied workloads, and an hour

**Problem.** A workload of 5,000 to 40,000 subscribers should hold 99% of them, whatever its market, liars, crowds and faults. The workloads in the repository had all been tuned against, so nine new ones were written.

**Result. Three of the nine held 99%, and the causes of the other six were not mended.** No run broke a promise, and none of the nine refused anybody.

Each ran once on 77d97b14 or shortly before, with everything on eight cores. Other programs raised the machine's load to between 50 and 100. Up to 3.7 of the eight cores went to something other than the relays, the exchange and the swarm.
So a miss that names the machine says little about the relays. Each had 40 s of history, 30 s of measurement and default relays, and one exchange node unless a fault hit the leader.

| Queries of | Trades/s; symbols | What happens | Path | Held | What was seen |
|---|---|---|---|---|---|
| `desks.toml` | 300,000; 6,000 | A liar, a fourfold burst, a relay killed | Loopback | 0 of 10,000 | The cores were full from the burst on, and the host then took some. 6,674 were still behind at the end |
| `audience.toml` | 200,000; 8,000 | 82% join within 6 s of a threefold burst | Browsers | 0 of 12,000 | Full cores. Groups waited 251 to 682 ms at p99, and heads took 226 ms |
| `chains.toml` | 100,000; 60,000 | The leader killed, a fourfold burst | Loopback | 0 of 5,000 | Heads took 1,053 ms at p99, and 1,363 were unserved. Results stayed late for the 10 s from the burst to the end |
| `heavy.toml` | 250,000; 1,500 | A relay frozen, a burst in one symbol | Loopback | 7,920 of 8,000 | Only the boards of one side were late |
| `kestrel.toml` | 200,000; 300 | All cut off for 4 s, a fivefold burst | Far | All 15,000 | On time 0.7 s after the cut |
| `kestrel.toml` | 100,000; 2,000 | 67% join within 2 s while a relay lies | Loopback | All 25,000 | First results took 2.6 s at p99 |
| `audience.toml` | 150,000; 3,000 | A relay wiped, the leader frozen, a burst | Far browsers | 5,820 of 6,000 | Boards waited 297 ms and long lists 260 |
| `chains.toml` | 80,000; 30,000 | 40% join within 6 s, then a liar | Far | 0 of 6,000 | Full cores after the lie. Groups waited 281 and 341 ms |
| `desks.toml` | 200,000; 2,000 | 45% join within 6 s of a burst, a relay killed | Far | 7,520 of 8,000 | The market's large trades waited 687 ms, and boards 251 |

Two ran again on ten cores, with the machine's load above 500. The first row then held 9,983, though only 73% of its results were on time, and the displaced waited 9.6 s at p99.
The third row again held none, with waits of 444 ms and nobody unserved.

The unchanged mixes ran on eight cores, with 65 s of history and 40 s of measurement.

| Workload | Held | What was seen |
|---|---|---|
| `heavy.toml` | 11,880 of 12,000 | [The boards of one side](costly-shapes.md#a-board-with-a-side-filter) waited 4.7 s, and the others 107 to 119 ms |
| `chains.toml` | 0 of 5,000 | Groups waited 374 and 396 ms, and heads took 261. The relay took 2,463 MiB |
| `desks.toml` | 11,923 of 12,000 | 77 were unserved after the default ramp of 9 s |
| `audience.toml`, far and by datagram | 11,760 of 12,000 | Boards waited 303 ms, long lists 238 and the others 132 to 156 |

## What to try next

These are readings of the reports, and none was confirmed by a trace at the time. [A later trace](large-results-far.md) explains the first two.

- **Results of about 25 kB miss on a far path, even with idle cores.** One in ten loses a packet, so the slower repairs probably decide the p99. Boards are 2% of `audience.toml`, which is enough to miss 99%.
- **A large first window makes the next results late on a far path.** The market's large trades start with 381 kB and then have a result in each epoch. Those that fall due during the transfer count as late.
- **A wide market is late before it reaches a relay.** In `chains.toml` the head alone took longer than a result may.

## Busts and sessions

`busts.toml` reported hundreds of stale events in runs with no stale result. The suspect was the mass bust, which was wrong: `sessions.toml` has no bust and showed 109.
The report now counts apart those who turn stale before their first result. In a run of 40,000, all 200 were of that kind. They had waited over 2 s after joining, and [were rightly told so](../docs/freshness.md#the-stale-event).

The check of `busts.toml` copied and sorted all trades of a query's symbols for each step with an amendment. It now shares those of the epochs that no amendment touches.
With 40,000 subscribers it took 30 s on eight cores before, and 12 s on ten after. Both runs held everybody.

`sessions.toml` held all of 40,000 with no late result. An earlier run held none, while the host took cores in every second.

**Neither was held at 100,000 on ten cores.** In `sessions.toml` the wait's p99 was 353 ms, every second had late results, and the report named the swarm.
In `busts.toml` 30,022 were refused while the machine's load rose to 185, and the report named the swarm and the machine.

## An hour

`hour.toml` ran on bec5d981 or shortly after, with 3,000 subscribers, three relays and three exchange nodes, all on two cores.

| Peak MiB in each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A relay's memory | 467 | 482 | 486 | 479 | 496 | 510 |
| A relay's disk | 445 | 620 | 627 | 631 | 632 | 638 |
| An exchange node's memory | 318 | 320 | 348 | 327 | 332 | 348 |
| An exchange node's disk | 315 | 509 | 697 | 704 | 705 | 706 |

All four meet the workload's goal of growing by under a tenth. From the 18th minute on, a relay's peak in each three minutes lay between 476 and 486 MiB, apart from the two peaks above. One hour cannot rule out a leak of some megabytes an hour.

**The goal of holding 99% was missed:** nobody was held, 641 were refused, and 96.3% of the results were on time. The two cores were full in 244 seconds, and the host took them in 79. All 30.7 million results were right.
