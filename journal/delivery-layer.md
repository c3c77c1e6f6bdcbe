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
| Undisturbed wait p99, s | 0.11 (0.12) | 0.11 (0.11) | 0.14 (0.14) | 0.14 (0.14) |
| Packets a second, both ways | 3.3 | 6.4 | 3.3 | 6.7 |
| Recovery from a 5 s cut, s | 2.8 (3.8) | 3.9 (5.4) | 2.9 (3.2) | 3.8 (5.9) |
| From a third of the demand for 15 s | 5.2 (7.1) | 5.8 (13) | 6.2 (6.6) | 5.5 (9.3) |
| From a halt of 3 s | 1.6 (3.1) | 2.3 (4.3) | 1.7 (2.5) | 2.7 (3.8) |
| From a halt of 20 s | 4.1 (6.2) | 5.8 (8.5) | 2.2 (6.2) | 2.9 (7.3) |
| A relay loses power: longest wait p99, s | 0.49 (0.78) | 0.47 (0.73) | 0.80 (0.97) | 0.81 (1.1) |
| Twice a link's capacity, slowly: % held | 93 (53) | 95 (61) | 90 (84) | 96 (65) |
| The same within 2 s | 96 (58) | 96 (48) | 95 (56) | 91 (46) |
| Twice a processor's, slowly; within 2 s | 108; 72 | 76; 56 | 105; 76 | 80; 55 |
| A relay returns empty: % of its share in a minute | 74 | 86 | 83 | 80 |

Over 100% is held where late updates merge. Catching up is cheaper than what was missed, repeats included: far, with a limited processor, the relays sent 1.1 s of their usual bytes
more after a cut of 5 s, and 2.3 s after one of 10 s. By stream it was 4.0 and 1.6 s.

## What it cost

- The aim was 45 constants. `tuning.rs` has 64, some of them pairs, and about a third are the rate's. Most came from [noise](rate-and-door.md) that the first model lacked.
- The budget on packets makes a long search [slower](failover-rules.md#what-the-budgets-cost) than the release's.
- A first simulation is not enough. Two rehearsals on separate machines each found a collapse that it had no way to show.
