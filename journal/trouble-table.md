# Each kind of trouble, with real processes

**The aim** was three runs of every row with default settings. **That was not reached.** The searches were measured and meet most limits, and overload was measured and misses.
The rows for cuts, halts, a narrow link and failover have no valid set of three.

**The set-up.** Each `workloads/fault-*.toml` and `overload.toml` names its command. The standard subscribers watch 4,000 trades a second on 200 symbols, so that one machine holds 60 relays. All share one line.
Unless noted, a run had five EPYC cores of a busy virtual machine, often beside another run, with its data in memory. Sixty relays take 1.3 of those cores when idle, all in the same instant.
`head_ms` shows when the machine itself was starved: its p99 is under 100 ms in a sound run. No run of the three-run sets had a wrong, repeated, lost or falsely fresh result.

**Capacity,** from single runs with admission off. A far link of 70 Mbit/s holds 4,500 by datagram or by stream, and not 5,000; as browsers it holds at least 4,000. So 4,000 on 125 Mbit/s are about half of capacity.
Four relays on one core hold 40,000 by datagram and not 48,000. By stream 24,000 are just too many.

## Three runs, at 31aaeb5

| Case | Limit | Runs | Verdict |
|---|---|---|---|
| One honest relay among 59 that are bad in nine ways: p95 / p99 without service | 20 / 30 s | 5.0 / 6.5; 11.9 / 15.6; 5.2 / 7.0 | Met. Liars serve for a moment, and that counts as service |
| The same by stream | 90 s | 6.5 / 9.0; 6.3 / 9.7; 6.0 / 9.3 | Met |
| 59 frozen | 20 / 30 s | 34.7 / 36.5; 35.1 / 37.3; 32.8 / 34.7 | **Missed,** with 42, 698 and 84 results still owed at the end. Heads were up to 0.6 s late, and some needed a second round. Two other runs gave 16.9 / 23.7 and 16.5 / 17.9. The released layer had served 37% after 42 s |
| 59 frozen, by stream | 90 s | 50.8 / 73.9; 49.6 / 52.5; 50.3 / 52.6 | Met |
| Half bad: longest wait p99 | 2 s | 1.1; **8.2**; 1.1 | Missed in the run whose heads were 1.6 s late |
| A joiner's first result, half bad: p99 | 5 s | 1.6; 1.7; 1.8 | Met |
| Unprompted packets: the largest burst on top of 4 a second | 8 | 8.0 in each; 8.02 by the swarm's clock | Met |
| The same after two rounds, a second | Under 1 | 0.62; 0.63; 0.69 | Met on average |
| A relay returns empty: part of an even share | 40% | 67; 57; 63% | Met. That no result is late for it shows only in the first: the worst second had 99.9, 30 and 93% on time |
| 10,000 queries lose their relay, on 3 near relays | None stale | None; longest wait 202, 580, 492 ms | Met |

**Twice capacity,** on 4 relays, is **missed**. `held` was 0 in every run, because every class had a p99 wait over 250 ms. The table gives the results that came on time in 15 s, as a percentage of capacity. The limit is 65.

| | Within 2 s | Over 16 s |
|---|---|---|
| Link, by datagram | 58; 80; 89 | 73; 79; 104 |
| Link, by stream | **2; 18;** 73 | 52; 27; 32 |
| Link, as browsers | 16; 13; 12 | 20; 10; 25 |
| Processor, by datagram | 33; 22; 25 | 55; 27; 35 |
| Processor, by stream | 10; twice the swarm ran out of files | Not measured |

In the worst run by stream, 7,700 were served before the doors shut, and then nobody was on time. I think that the door judges by waits, which show only after a crowd is in, and nothing sends the surplus away.
Sixty relays behind one link did worse: about 1% were on time in both runs by datagram, with heads late too.

## Single runs

The released layer is 7cf2ea5, with 4,000 subscribers on 60 relays and 140 Mbit/s. The new one had 170 Mbit/s where no other figure is given, so it had the easier link.
At 170 the released layer took 8.6 s, 5.1 s, over 50 s, 0.8 s and 22.3 s in the first five rows.

| Case | Limit | Released | New, before 31aaeb5 | New, at 51990a6, on 125 Mbit/s |
|---|---|---|---|---|
| Far, a cut of 5 s | 4.5 s | 17.0 s | 4.8 s on 140; 1.8 s | Late before the fault |
| The same by stream | 6 s | 16.6 s | 3.9 s | 6.1 s |
| The link at a third | 10 s | Over 50 s | 4.5 s; by stream 16.9 s | Late before the fault, and 101,225 results still owed at the end |
| A halt of 3 s | 3 s | 1.5 s | 3.9 s on 140; 2.5 s | Late before the fault |
| A halt of 20 s | 9 s | 26.5 s | 13.9 s on 140; over 17 s. On 4 relays 2.6 s | Late before the fault |
| A relay falls silent: longest wait p99 | 500 ms, nobody stale | 1,175 ms | 918 ms; 782 ms on 140, with 3 stale | Late before the fault |
| Far, undisturbed wait p99 | 150 ms | 114 ms | 124, 809 and 201 ms in the three runs of a returning relay | |
| Near, 30,000 cut off for 5 s, on 16 quiet cores | 1 s; by stream 2 s | | 1.8 s with 107 refused; 2.7 s with 957 | |
| 40,000 of 160,000 lose their relay at the burst's peak, on 32 quiet cores | 400 ms | | 6.0 s | |

The last two rows are from before the rate was made robust to stalls (7cebf73), and the swarm nearly filled its machine. `fault-crash` and `fault-freeze`, which have no burst, were never run.

**The runs that were late before their fault** ran two at a time on eight cores, and their heads were 0.4 to 9 s late. So they say nothing of those faults. Three runs of the cut by stream at 31aaeb5 went the same way.
But none of the last column's four regained its feet, and one began with 99% on time and heads at most 0.5 s late. A first pass on a quiet machine, with 6,000 subscribers on six cores before 7cebf73, never recovered from a cut, a halt or a narrow link either.
**So 60 small relays that share a processor and a link can hold each other down, and that is not cured.** These rows need ten quiet cores a run, or separate machines.

## What went wrong in measuring

- The line's threads competed with the relays, so a busy processor looked like a queue. They now have priority.
- A subscriber that was due to leave gave up after 15 s, which counted results of a longer halt as skipped. It now waits until the run is over.
- With 60 relays a halt fails the run on `late_signed`, under both layers, and with 4 it does not. The audit probably sees the heads late. I did not confirm that.
- A first try of the search rows ran four at once, with heads 3 s late and more, and was thrown away.
