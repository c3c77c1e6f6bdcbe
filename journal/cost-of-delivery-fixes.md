# What the fixes of delivery cost in the sweep

The sweep ran once on all of these fixes together: the [floor of the rate](bugs/short-cut-hangs-relay.md), [merging after a cut](bugs/nearly-full-link-never-recovers.md), [queries set aside](queries-aside.md), and the new bounds on what holds a search.
No figure was measured for one fix alone, so the causes below are guesses. Nor were the rare misses compared on 20 seeds. Any change of packets acts as a new seed, and can bring one out.

| Test and run | Figure | Before | After | Seeds of 6 | Likely cause |
|---|---|---|---|---|---|
| The link carries a third, mixed, by datagram | Packets each in the busiest second | Up to 11.2 | 13.6 to 15.4 | 6 | The rate no longer falls as far |
| The exchange halts for 20 s, far, by stream | The same | Within 21 | Up to 22.8 | 5 | [Silence ends the belief in a halt](bugs/late-word-slows-failover.md) |
| Relays fail during a halt, far, by stream | The same | Within 21 | Up to 21.5 | 2 | The same |
| 59 relays are 3 s behind, mixed, by datagram | The same | Within 11 | Up to 11.2 | 1 | [Far subscribers use their cookies](bugs/search-passes-the-honest-relay.md) |
| Readers stop, mixed, by datagram | Share late meanwhile | Up to 3.7% | Up to 5.9% | 3 | Live jobs count as need |
| Downloads share the links, mixed, by datagram | Wait p99 | Within 1 s | Up to 1.21 s | 1 | Chance |
| Twice a policer's capacity, mixed, by datagram | Burst of packets | Within 8 | Up to 8.18 | 1 | Chance |

Later, the suspects for the first three rows were switched off one at a time, on seeds 0 to 3.

| Run | Switched off | Packets each in the busiest second |
|---|---|---|
| The link carries a third | Nothing | 13.7 to 14.9 |
| | The rate's floor, its bound in a silence, or live jobs counting as need | The same |
| | Merging after a cut | 13.5 to 15.3 |
| | The rate's return while marks are too few | 11.9 to 12.6 |
| The exchange halts for 20 s | Nothing | 21.2 to 21.9 |
| | Silence ending the belief in a halt | 21.1 to 21.8 |
| Relays fail during a halt | Nothing | 20.4 to 21.1 |
| | Silence ending the belief in a halt | 20.1 to 21.0 |

So most of the first row is the price of the rate's return, and the guess for the next two was wrong. Their cause was not found.

The new test of a cut on a nearly full link adds a line too. Every seed recovers within its 20 s, but 0.75 to 1.43% of the next 40 s are late, against a limit of 1%.

One more figure had been just within its limit, and passed it after later changes. While half of the relays say that their history is gone, the busiest second has 10.5 to just over 11 packets each, against 11.

Eleven lines have left the list. Six were waits that the run stopped watching too soon, and which end within 2.5 s at p99. One compared a seed's value with another's limit. Four were mended.

To win the first row back, I kept the rate from returning while the link had lately been congested. That gave 13.2 and 13.3 packets on two seeds, and ten refusals on one, so it was dropped.

The fixes have not been measured with `fault-crash.toml`, `audience.toml` or `tipping.toml` on real processes, which needs a quiet machine.
