# The mark for new delivery rules to beat

These are the rules of 0.3.0 in the [calibrated simulator](simulator-costs.md), from `cargo run -p tickproof-sim --profile sim --example table`.
Each figure is the worst of seeds 0 to 4, and times are in seconds. Bold figures miss [their targets](../docs/simulation.md#the-table-of-targets). No run broke a promise.

## Passing trouble

A cell gives the seconds to recover, the subscribers refused, those still stuck after 40 s, the share of results that were late before the trouble, and the busiest second's packets over the steady rate.

| Case | By datagram | As browsers |
|---|---|---|
| feed 1 s late, Processor at 75% | **10.6**; 0; 0; 0.0373; 1.54 | 2.5; 0; 0; 0.0016; 1.35 |
| halt of 3 s, Processor at 75% | **16.6**; 0; 0; 0.0373; 1.66 | 3.3; 0; 0; 0.0016; 1.33 |
| cut of 5 s, Processor at 75% | **10.8**; 0; 0; 0.0373; 2.37 | 6.3; 0; 0; 0.0016; 1.85 |
| feed 1 s late, Packets at 75% | 2.3; 0; 0; 0.0147; 2.07 | **13.3**; 0; 0; 0.0016; 2.87 |
| halt of 3 s, Packets at 75% | 6.3; 0; 0; 0.0147; 1.8 | **12.5**; 0; 0; 0.0016; 2.62 |
| cut of 5 s, Packets at 75% | **12.4**; 0; 0; 0.0147; 2.68 | **10.1**; 0; 0; 0.0016; 1.89 |
| feed 1 s late, Gateway(200) at 75% | 2.1; 0; 0; 0.0013; 2.05 | **never**; 0; 0; 0.0016; 2.73 |
| halt of 3 s, Gateway(200) at 75% | 6.2; 0; 0; 0.0013; 1.8 | **never**; 0; 0; 0.0016; 2.52 |
| cut of 5 s, Gateway(200) at 75% | 8.4; 0; 0; 0.0013; 2.58 | **35.5**; 0; 0; 0.0016; 1.9 |
| feed 1 s late, Gateway(600) at 75% | 5.7; 0; 0; 0.0013; 2.03 | **never**; 0; **9**; 0.0016; 2.8 |
| halt of 3 s, Gateway(600) at 75% | **17.4**; 0; 0; 0.0013; 1.82 | **never**; 0; **1**; 0.0016; 2.42 |
| cut of 5 s, Gateway(600) at 75% | **11.2**; 0; 0; 0.0013; 2.5 | **never**; 0; **10**; 0.0016; 2.07 |
| feed 1 s late, Processor at 85% | 17.1; 0; 0; 0.508; 1.45 | 3.1; 0; 0; 0.0016; 1.23 |
| halt of 3 s, Processor at 85% | **20.6**; 0; 0; 0.508; 1.55 | 3.9; 0; 0; 0.0016; 1.21 |
| cut of 5 s, Processor at 85% | 16.1; 0; 0; 0.508; 2.24 | 7.5; 0; 0; 0.0016; 1.77 |
| feed 1 s late, Packets at 85% | 7.9; 0; 0; 0.218; 1.88 | **never**; 0; 0; 0.0016; **2.69** |
| halt of 3 s, Packets at 85% | **never**; 0; 0; 0.218; 1.77 | **never**; 0; 0; 0.0016; 2.44 |
| cut of 5 s, Packets at 85% | 16.6; 0; 0; 0.218; **2.51** | **never**; 0; 0; 0.0016; 1.77 |
| feed 1 s late, Gateway(200) at 85% | 3.9; 0; 0; 0.0057; 1.91 | **never**; 0; **1**; 0.0026; **2.5** |
| halt of 3 s, Gateway(200) at 85% | 8.4; 0; 0; 0.0057; 1.66 | **never**; 0; 0; 0.0026; 2.31 |
| cut of 5 s, Gateway(200) at 85% | 12.8; 0; 0; 0.0057; **2.73** | **never**; 0; 0; 0.0026; 1.76 |
| feed 1 s late, Gateway(600) at 85% | **never**; 0; 0; 0.0057; 1.92 | **never**; 0; **21**; 0.0026; **2.59** |
| halt of 3 s, Gateway(600) at 85% | **never**; 0; 0; 0.0057; 1.69 | **never**; 0; 0; 0.0026; 2.24 |
| cut of 5 s, Gateway(600) at 85% | **never**; 0; **17**; 0.0057; **2.69** | **never**; 0; **48**; 0.0026; 1.85 |

At 85% by datagram, processors and relays' links are often in trouble before the fault.

I first staged these rows with 30 subscribers at each of 60 equal relays, and with links that count bytes. Most of them then had a seed that never recovered at 75%.
But even with 80 at a relay, links of bytes at 85% were late with no trouble at all, presumably because a few large queries decide a small relay's load.
So each relay is now sized for its own subscribers, and its link counts packets. Links of bytes remain in the tests, at 50%.

## The other targets

| Case | By datagram | As browsers |
|---|---|---|
| tipping.toml at 80% | seconds under 99% on time: **24**; share late: 0.317; most packets from each in a second: 6.84 | seconds under 99% on time: 1; share late: 0.0132; most packets from each in a second: 4.89 |
| one relay dies at 60% | longest wait p99: 0.366 | longest wait p99: **1.06** |
| a region is lost, which leaves 75% | longest wait p99: **8.56**; share late of the others: **0.0786**; refused: 0 | longest wait p99: **8.56**; share late of the others: **0.0118**; refused: 0 |
| two regions are lost, which leaves room for 64% | share of what fits that is not on time: **0.173**; unserved and not told: **581** | share of what fits that is not on time: -0.0928; unserved and not told: **293** |
| bell.toml at 70% | refused: **958**; first result p99: **23.3**; share late afterwards: 0.0158 | refused: **40**; first result p99: 6.18; share late afterwards: 0 |
| heavy.toml | light wait p99: 0.059; refused: 0; costly with no result: 0; light wait p99 alone: 0.041; share of the processors used: 0.907 | light wait p99: 0.05; refused: 0; costly with no result: 0; light wait p99 alone: 0.039; share of the processors used: 0.595 |
| half of the relays are bad | longest wait p99: 2.52, by `Behind(3000)` | longest wait p99: 2.77, by `Frozen` |
| all relays but one are bad | seconds unserved p99: 30.7, by `Behind(1700)` | seconds unserved p99: 51.9, by `Lie(Late)` |

`heavy.toml` is not met by real processes, so its row proves nothing. With 240 relays and 7,200 subscribers, the loss of a region gave a longest wait p99 of 6.9 s by datagram, on one seed.
