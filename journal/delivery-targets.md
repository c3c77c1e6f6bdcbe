# The mark for new delivery rules to beat

These are the rules of 0.3.0 in the [calibrated simulator](simulator-costs.md), from `cargo run -p tickproof-sim --profile sim --example table`.
Each figure is the worst of seeds 0 to 4, and times are in seconds. Bold figures miss [their targets](../crates/sim/README.md#the-table-of-targets). No run broke a promise.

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

## After the new rules

This is the same table with [the retry budget](retry-budget.md), the standby and the relay's new policy. Each figure is the worst of seeds 100 to 104, on which no rule was tuned, and the last row is the worse of two.
The model of TCP [has changed too](retry-budget.md#browsers), which helps browsers. One change followed a first look at these seeds: an application is no longer told that another relay is full once its own home sends again.
That moved no packet, and cut the refusals after a cut from 45 to 3.

| Case | By datagram | As browsers |
|---|---|---|
| feed 1 s late, Processor at 75% | 2.4; 0; 0; 0.12; 1.51 | 0.9; 0; 0; 0.0012; 1.06 |
| halt of 3 s, Processor at 75% | 8.8; 0; 0; 0.12; 1.59 | 3.2; 0; 0; 0.0012; 1.06 |
| cut of 5 s, Processor at 75% | 8.1; 0; 0; 0.12; 2.32 | 5.5; 0; 0; 0.0012; 1.55 |
| feed 1 s late, Packets at 75% | 1.9; 0; 0; 0.007; 1.92 | 1.4; 0; 0; 0.0098; 1.61 |
| halt of 3 s, Packets at 75% | 3.4; 0; 0; 0.007; 2.07 | 5.1; 0; 0; 0.0098; 2.72 |
| cut of 5 s, Packets at 75% | 7.6; 0; 0; 0.007; 2.3 | 5.7; 0; 0; 0.0098; 1.62 |
| feed 1 s late, Gateway(200) at 75% | 0.8; 0; 0; 0.0011; 1.73 | 0; 0; 0; 0.0009; 1.13 |
| halt of 3 s, Gateway(200) at 75% | 2.6; 0; 0; 0.0011; 1.92 | 4.3; 0; 0; 0.0009; 2.41 |
| cut of 5 s, Gateway(200) at 75% | 4.6; 0; 0; 0.0011; 2.29 | 6.9; 0; 0; 0.0009; 1.57 |
| feed 1 s late, Gateway(600) at 75% | 0.5; 0; 0; 0.0011; 1.72 | 0; 0; 0; 0.0009; 1.13 |
| halt of 3 s, Gateway(600) at 75% | 3.4; 0; 0; 0.0011; 1.9 | 9.6; 0; 0; 0.0009; 2.29 |
| cut of 5 s, Gateway(600) at 75% | 2.5; 0; 0; 0.0011; 2.29 | 8.5; 0; 0; 0.0009; 1.52 |
| feed 1 s late, Processor at 85% | 4.9; 0; 0; 0.461; 1.32 | 0.1; 0; 0; 0.0079; 1.05 |
| halt of 3 s, Processor at 85% | 13.9; 0; 0; 0.461; 1.36 | 5.1; 0; 0; 0.0079; 1.03 |
| cut of 5 s, Processor at 85% | 15.2; **3**; 0; 0.461; 2.16 | 8.3; 0; 0; 0.0079; 1.43 |
| feed 1 s late, Packets at 85% | 6.9; 0; 0; 0.181; 1.91 | 15; 0; 0; 0.0638; 1.62 |
| halt of 3 s, Packets at 85% | 4; 0; 0; 0.181; 1.86 | 14.1; 0; 0; 0.0638; **2.52** |
| cut of 5 s, Packets at 85% | 15.2; 0; 0; 0.181; 2.28 | 11.8; 0; 0; 0.0638; 1.54 |
| feed 1 s late, Gateway(200) at 85% | 3.1; 0; 0; 0.0024; 1.81 | 0; 0; 0; 0.0022; 1.17 |
| halt of 3 s, Gateway(200) at 85% | 3.4; 0; 0; 0.0024; 1.87 | 6.2; 0; 0; 0.0022; 2.25 |
| cut of 5 s, Gateway(200) at 85% | 6.7; 0; 0; 0.0024; 2.3 | 9.8; 0; 0; 0.0022; 1.58 |
| feed 1 s late, Gateway(600) at 85% | 4.3; 0; 0; 0.0024; 1.79 | 0; 0; 0; 0.0022; 1.17 |
| halt of 3 s, Gateway(600) at 85% | 6.9; 0; 0; 0.0024; 2.02 | 12.4; 0; 0; 0.0022; 2.17 |
| cut of 5 s, Gateway(600) at 85% | 5.1; 0; 0; 0.0024; 2.3 | 19.6; 0; 0; 0.0022; 1.46 |
| tipping.toml at 80% | 2 bad seconds | 1 |
| one relay dies at 60% | 0.425 | **0.729** |
| a region is lost, which leaves 75% | **3.66**, and **2.8%** of the others late | 1.01, and 0.2% |
| two regions are lost | 95% of what fits on time, and **38** not told | 99.9%, and **234** |
| bell.toml at 70% | Nobody refused, and a first result p99 of **16** | Nobody, and **15.3** |
| heavy.toml | **0.134** | 0.045 |
| half of the relays are bad | 2.52, by `Lie(FeignLate)` | 5.47, by `Lie(Queue)` |
| all relays but one are bad | **173**, by `Lie(Queue)`, and at most 129 by the others | 121, by `Behind(1700)` |

A queue that never ends looks like a full network, where a round of the list takes two minutes. A subscriber that loses a packet to the one honest relay then needs a second round.
`Lie(Fitful)` scores 69 s only because the run ends at 200 s and its timely results count as service. With 59 such relays, many subscribers have not found the honest one by then.

The sweep's list of known misses went from 133 lines to 84, but it is now recorded on three seeds where it had six, and the limits on searches were raised to the new targets. **30 of the 84 lines are new**, and these are the worst changes:

| Case | Now | Before |
|---|---|---|
| A site dies behind a policer, on a mixed network by stream | Never recovers, on three seeds of three | On three of six |
| Twice the processors' capacity comes to 60 small relays | 11 to 21% of the first crowd's results are late | Under 10% |
| A link carries a third of the demand, or one direction is cut for 30 s | Up to 28 of 1,800 are refused | None |
| A relay's own feed lags, by stream | Up to 10 subscribers have not left it in time | None |
