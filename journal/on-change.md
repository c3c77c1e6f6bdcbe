# Results only on a change

## The problem

An alert that never fires takes ten packets a second to say so, and packets are most of what a relay costs. A longer step would save them, but would delay the alert.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who drops unchanged results? | The verifier | Not built. Staleness, recordings and the judges of the simulator and the benchmark all count on every result |
| | The session, which all clients share | Chosen. Every result is still verified and recorded, and no proof changes |
| How does a relay know of a change? | It works out each result | Not built. It would need every subscriber's window |
| | It asks whether a matching trade may have entered or left, by each epoch's bounds | Chosen. A mistake costs a packet, and never delays a change. Spans lead it to the next trade that will leave |
| When is a quiet proof due? | A fixed time after the last update | Not built. One subscriber's queries would drift apart, and stop sharing packets |
| | On a grid that starts at the first result | Chosen. Any relay works that out from the cursor |
| What moves a saved place? | Only results | Not built. An alert that had been quiet for over an hour could not resume, since its history would have expired |
| | An `unchanged` event every 10 s too | Chosen. It also says that a stale query is fresh again |

## How long a proof may wait

These are the longest waits of twenty subscribers on the simulator's near paths, from `crates/sim/tests/subscriber/on_change.rs`.

| Trouble | Without the clause | Half a second | One second |
|---|---|---|---|
| The relay freezes, by datagram | 138 ms | 538 ms | About 1 s |
| The same on a stream | 140 ms | 540 ms | About 1 s |
| The relay is killed, on a stream | 28 ms | 426 ms | Not run |
| A change is lost in a cut of 100 ms, by datagram | 140 ms | 441 ms | 928 ms |
| The same on a stream | 206 ms | 388 ms | 260 ms |

Half a second was chosen. A move to a far relay can itself take a second, and a result is fresh for only two.

The first guess was that no trouble would cost more than the four epochs that a proof can wait. Under those cuts, the longest wait of any result by datagram rose from 258 ms to 779 ms, which is more.

## What it saves

These are alternate runs of `kestrel.toml` and `kestrel-on-change.toml`, with `--wire --subscribers 5000 --rate 20000 --duration 25s`. Every result was right.
The load average was over 200, so the relays' cores could not be measured. In all but the first run, 17 to 26% of subscribers got their first result too late to count as held.

| | Standard mix | Alerts `ON CHANGE` |
|---|---|---|
| Packets a second to subscribers | 14,345, 13,917 | 8,585, 8,685 |
| Packets for each verified result | 1.03, 1.05 | 0.65, 0.64 |
| Bytes a second for each subscriber | 1,542, 1,461 | 1,161, 1,183 |
| A price alert's bytes for each epoch | 285, 284 | 88, 86 |
| Its time to verify one (µs) | 27, 27 | 12, 9.3 |

A relay still looks at a quiet query in every epoch. It holds nothing back for a query of over 64 lanes, and it does not judge a recent epoch by `side`.
