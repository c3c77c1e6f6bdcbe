# A new layer between relay and subscriber

**The problem.** The released layer (a221f76) kept results exact, and turned short trouble into long trouble. After everyone was cut off for 5 s it needed 13 to 17 s
more on loopback, with 3,500 of 30,000 refused, and 29 s on far machines, with a third refused. Three of [five runs with 2 million](scale.md) collapsed. Each collapse had added a rule, to about
126 constants, and the two ends had never met in a simulation.

**The options.**

| | For | Against |
|---|---|---|
| Patch it again | It held 2 million once | A move cost a dozen packets and a connection, nothing told the relay what had arrived, and one query used two transports. Those caused the collapses |
| [QUIC](trains-streams-and-quic.md) | A kept library | A handshake of 1 ms for each who moves, and 4.4 s or more to resume after a cut on an idle link |
| Leases over datagrams, with both ends as state machines | A move is two small round trips, and a busy relay can ignore it at no cost | Congestion control is ours to write |

**The choice** is the last. A request names the cursors, so repair, resume and join are one message, and what was missed is merged. The relay has one order of work and
[one rate](rate-and-door.md) for all its subscribers, so updates queue where they can merge. The subscriber [does not guess](failover-rules.md) why a result is late.

## Figures

[The trouble table](trouble-table.md) has both layers with real processes. These are the production code's in simulation, at half of capacity: the median over four kinds of limited link and
a limited processor, with the worst in brackets, from one seed.

    cargo run --release -p tickproof-sim --example table -- --subscribers 3000 --relays 6 --symbols 200

| | Far, by datagram | Far, by stream | Mixed, by datagram | Mixed, by stream |
|---|---|---|---|---|
| Undisturbed wait p99, s | 0.11 (0.13) | 0.11 (0.11) | 0.14 (0.15) | 0.14 (0.14) |
| Packets a second, both ways | 3.3 | 6.4 | 3.3 | 6.7 |
| Recovery from a 5 s cut, s | 2.8 (4.1) | 3.8 (5.5) | 2.8 (3.2) | 3.9 (6.1) |
| From a third of the demand for 15 s | 3.8 (4.1) | 6.2 (11) | 3.7 (4.0) | 5.6 (8.0) |
| From a halt of 3 s | 1.4 (3.4) | 2.4 (4.6) | 1.8 (2.7) | 3.1 (3.8) |
| From a halt of 20 s | 4.2 (7.3) | 6.7 (8.8) | 2.3 (6.2) | 3.0 (5.1) |
| A relay loses power: longest wait p99, s | 0.49 (0.81) | 0.47 (0.73) | 0.80 (0.97) | 0.81 (1.1) |
| Twice a link's capacity, slowly: % held | 100 (66) | 96 (57) | 99 (85) | 96 (64) |
| The same within 2 s | 90 (68) | 89 (41) | 98 (65) | 92 (59) |
| Twice a processor's, slowly; within 2 s | 108; 71 | 76; 55 | 105; 72 | 80; 55 |
| A relay returns empty: % of its share in a minute | 74 | 86 | 83 | 80 |

Over 100% is held where late updates merge.

## What it cost

- The aim was 45 constants. `tuning.rs` has 63, some of them pairs, and the rate has 18 of them. Most came from [noise](rate-and-door.md) that the first model lacked.
- The budget on packets makes a long search [slower](failover-rules.md#what-the-budgets-cost) than the release's.
- A first simulation is not enough. Two rehearsals on separate machines each found a collapse that it had no way to show.
