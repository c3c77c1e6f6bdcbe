# Each kind of trouble, with real processes

**The set-up.** Each `workloads/fault-*.toml` names its command, and some were shortened with `--duration`. Settings are the defaults. The standard subscribers watch 4,000 trades a second on 200 symbols,
so that one machine holds 60 relays, which share one line. Five runs went side by side on 32 EPYC cores, with five to seven cores each. The near cuts had 16, and the runs of 160,000 all 32.

**Capacity,** from single runs with admission off. A far link of 70 Mbit/s holds 4,500 by datagram or by stream, and not 5,000; as browsers it holds at least 4,000. So 4,000 on 125 Mbit/s are about half of capacity.
Four relays on one core hold 40,000 by datagram and not 48,000. By stream 24,000 are just too many.

## Three runs, at 406b589

No run had a wrong, repeated, lost or falsely fresh result. In the first set the host withheld a sixth of the machine's time, and the runs marked * had heads 1.6 to 14 s late.
The released layer's figures are single runs at 7cf2ea5, on a link of 140 Mbit/s and not 125.

| Case | Limit | Released | Runs | Verdict |
|---|---|---|---|---|
| Near, 30,000 cut off for 5 s | 1 s | | 2.2; 4.4; 2.4 s | **Missed.** Nobody was refused |
| The same by stream | 2 s | | 3.2; 6.3; 6.5 s | **Missed.** Nobody was refused |
| Far, a cut of 5 s | 4.5 s | 17.0 s | 2.2; 2.1; 2.3 s | Met |
| The same by stream | 6 s | 16.6 s | Late throughout*; 4.6; 4.7 s | Met in two |
| The link at a third | 10 s | Over 50 s | 7.9*; 7.0; 8.2 s | Met. 225, 53 and 56 were refused, and I did not check that all were joiners |
| A halt of 3 s | 3 s | 1.5 s | Late throughout*; 1.0; 1.3 s | Met in two |
| A halt of 20 s | 9 s | 26.5 s | 10.7*; 8.9; over 17 s | **Missed** in two |
| Far, a relay falls silent: longest wait p99 | 500 ms | 1,175 ms | 440; 432; 435 ms | Met. "Nobody stale" is not shown: no result was, but 10, 1 and 1 queries were reported so |
| A relay with a quarter of 160,000 is killed: the same | 400 ms | | 11.7; 7.6; 12.9 s | **Missed** |
| It is frozen | 400 ms | | 22.2; 14.2; 7.6 s | **Missed,** with 4,836 results still owed at the end of the first |
| Far, undisturbed wait p99, in the runs of a returning relay | 150 ms | 114 ms | 175; 127; 132 ms | Met in two |
| One honest relay among liars: p95 / p99 without service | 20 / 30 s | | 3.5 / 4.3; 3.0 / 4.3; 3.0 / 5.0 | Met. Liars serve for a moment, and that counts as service |
| 59 frozen | 20 / 30 s | 37% served after 42 s | 16.2 / 36.5; 15.2 / 24.1; 15.2 / 22.0 | Met in two |
| The same by stream | 90 s | | 57 / 76*; 49 / 52; 49 / 52 | Met |
| Half bad: longest wait p99 | 2 s | | 0.98; 0.81; 0.85 s | Met |
| A joiner's first result, half bad: p99 | 5 s | | 1.6; 1.6; 1.8 s | Met |
| Unprompted packets: the largest burst on top of 4 a second | 8 | | 8.0; but 10.0 in two runs of a killed relay | **Missed** there, and not traced |
| A relay returns empty: part of an even share | 40% | | 77; 77; 72% | Met. The worst second had 90, 99.8 and 99.7% on time |
| 10,000 queries lose their relay | None stale | | None; longest wait 246, 234, 259 ms | Met |

The rate after two rounds of the list was not measured again. At 31aaeb5 it was 0.6 to 0.7 a second.

## Three runs, at 1a81099

After [stalls stopped counting as load](stalls-are-no-load.md), on another machine of 32 cores, whose host withheld 647, 216 and 10 CPU-seconds in the three rounds. The first row ran beside the cuts, on 15 cores.
No older build ran beside these. Every result was checked, and no promise broke.

| Case | Limit | Runs |
|---|---|---|
| `kestrel.toml`, 18,000: held; refused | All; none | **15,798; 45.** 18,000; 0. 18,000; 0 |
| Near, 30,000 cut off for 5 s | 1 s | **3.4; 2.7; 1.2 s.** Nobody was refused |
| The same by stream | 2 s | **Not within the run, twice; 2.9 s.** Nobody was refused |
| A relay with a quarter of 160,000 is killed: longest wait p99 | 400 ms | **5,395; 650; 697 ms** |
| Held in those; refused | | 0; 35,306. 140,602; 226. 160,000; 0 |

No run of a cut held more than 24,000. So a relay still refuses when its machine is starved, and every limit here but the first is missed even when it is not.

## Three runs, at 8a74ac3

Each case had a virtual machine of eight cores, and seeds 701 to 703. Sixty relays fill such a machine at times, as `head_ms` shows. Capacity was not measured again, and is taken as 4,500 for the link of 70 Mbit/s.
The last column is an earlier form of [the rules after a silence](after-a-cut.md), on other machines. No result was wrong, repeated or falsely fresh.

| Case | Limit | Runs | Verdict | 368d0f2 |
|---|---|---|---|---|
| Far, a cut of 5 s | 4.5 s | 2.0; 1.8; 2.1 s | Met in time. The first run was starved, and **failed**: see below | 1.9; 1.8; 1.8 |
| The same by stream | 6 s | 1.6; 2.1; 1.5 s | Met | 1.6; 2.1; 2.1 |
| The link at a third | 10 s | 10.3; 9.2; 8.3 s | **Missed** in one. 1, 3 and 1 were refused | 10.0; 11.6; 11.8 |
| A halt of 3 s | 3 s | 1.9; 1.7; 1.7 s | Met | 1.9; 2.7; 1.8 |
| A halt of 20 s | 9 s | 7.4; 7.4; 7.7 s | Met | 9.6; 11.0; 9.4 |
| A relay falls silent: longest wait p99 | 500 ms, nobody stale | 383; 443; 400 ms | Met in time. In the second, **8 turned stale** | 391; 404; 414 |
| Undisturbed wait p99, in the runs of a returning relay | 150 ms | 138; 130; 135 ms | Met | 197; 155; 142 |
| One honest relay among liars: p95 / p99 without service | 20 / 30 s | 3.1 / 7.6; 3.2 / 13.4; 2.9 / 6.2 | Met | p99 8.5; 9.7; 13.4 |
| 59 frozen | 20 / 30 s | 14.7 / 15.9; 14.9 / 19.7; 14.7 / 24.6 | Met. The third run **failed**: see below | p99 17.8; 23.6; 24.5 |
| The same by stream | 90 s | p99 51 s in each | Met | The same |
| Half bad: longest wait p99 | 2 s | 0.75; 0.68; 0.72 s | Met | 0.77; 0.74; 0.86 |
| A joiner's first result, half bad: p99 | 5 s | 1.5; 1.9; 1.7 s | Met | 1.5; 1.4; 1.5 |
| Unprompted packets: the largest burst; a second, after two rounds | 8; under 1 | 8.03 at most; 0.5 to 0.9, but 1.3 in the last second of the cut | The burst **passes** 8 by a little | 8.11 |
| A relay returns empty: part of an even share | 40% | 72; 62; 44% | Met | 65; 50; 60 |
| 10,000 queries lose their relay | None stale | None, twice | The third did not start, as a port was taken | None |
| Twice a link's capacity within 2 s: held | 65% | 57; 59; 61% | **Missed** | 63; 64; 67 |
| The same by stream; as browsers | 65% | 51; 47; 59%. 42; 52; 50% | **Missed.** The admitted were on time | 53 to 58; 44 to 57 |
| The same slowly, by datagram or stream | 65% | None held | **Missed.** About 90% of capacity is served, until most results of one or two seconds come late. That is not traced | The same |

- **The first cut** had heads 350 ms late at p99, refused 710 and counted 414 trades, one epoch's, as `late_signed`. That counts from the benchmark's own sight of a head. No head of the measured span was seen over 468 ms late,
  so the epoch probably lay in the ramp. Whether the node or the observer was late is not known.
- **With 59 relays frozen,** a subscriber that loses its packet to the last one in two rounds of the list does not find it within the run's 45 s. Its results then count as skipped: 420 here, and 42 in one run of 368d0f2.
- **In most runs of a cut, a halt or a narrow link some classes were not held,** probably since late results after the fault's end count as undisturbed once a subscriber has had one on time.
- The near cuts, the 160,000 and the processor's overload need a larger machine, and were not run again.

## The misses at 406b589

- **160,000 on four relays** do not fit this machine: the swarm alone takes 20 cores, and most runs had late seconds before their fault. 13,000 to 30,000 were refused. One run before admission went by measured load (1805e20)
  had 1,806 refused and a p99 of 2.8 s, so that change probably made this row worse.
- **After a halt of 20 s** the link has little to spare for 20 s of results. In one run on other cores it carried about half of what it could, so I suspect the relays' rates, which start low. I did not confirm that.
- **Near cuts** are not traced. A query with a step of 1 s may learn of the cut's end only from its next update, which alone can take the whole limit.

## `late_signed` after a halt

With 60 relays a halt failed the run on `late_signed`, and with 4 it did not. While a node was paused, every relay dialled it again and again, and its queue of new connections held 128.
I inferred that the benchmark's own listener was then shut out for a second, and saw the heads late. With a queue of 4,096 the count was 0 in both sound runs, where it had been 217 and 7,783. The starved run had 827.
Two other runs whose heads were late counted some too: 32,626 in the starved cut by stream, and 370 in a near one.

## Twice capacity

At 31aaeb5, on 4 relays and five busy cores, it was **missed**. Admission has changed since. `held` was 0 in every run, because every class had a p99 wait over 250 ms. The table gives the results that came on time in 15 s, as a percentage of capacity. The limit is 65.

| | Within 2 s | Over 16 s |
|---|---|---|
| Link, by datagram | 58; 80; 89 | 73; 79; 104 |
| Link, by stream | **2; 18;** 73 | 52; 27; 32 |
| Link, as browsers | 16; 13; 12 | 20; 10; 25 |
| Processor, by datagram | 33; 22; 25 | 55; 27; 35 |
| Processor, by stream | 10; twice the swarm ran out of files | Not measured |

In the worst run by stream, 7,700 were served before the doors shut, and then nobody was on time. I think that the door judges by waits, which show only after a crowd is in, and nothing sends the surplus away.
Sixty relays behind one link did worse: about 1% were on time in both runs by datagram, with heads late too.

## What went wrong in measuring

- The line's threads competed with the relays, so a busy processor looked like a queue. They now have priority.
- A subscriber that was due to leave gave up after 15 s, which counted results of a longer halt as skipped. It now waits until the run is over.
- Earlier sets shared five busy cores, and most were late before their fault. `head_ms` shows that: its p99 is under 100 ms in a sound run.
