# What the fixes of 0.3.0 cost on the hot path

Release builds of 0.2.0 and of the fixes ran alternately, three times each, on an otherwise idle machine of 32 cores. Every run is listed, in order.

```sh
tickproof bench workloads/kestrel.toml --wire --server-cores 4 --relays 1 --exchange 1 --duration 13s --subscribers 18000
```

| | 0.2.0 | d559fdd |
|---|---|---|
| Held | 18,000 in each | 18,000 in each |
| Relay's cores | 0.690, 0.608, 0.605 | 0.629, 0.587, 0.605 |
| Acknowledgement p99, ms | 117, 113, 113 | 113, 113, 112 |
| Head p99, ms | 19, 21, 21 | 21, 18, 21 |
| Wait p99, ms | 51, 46, 45 | 47, 45, 46 |
| Relay's memory, MB | 953, 933, 969 | 942, 942, 951 |

No cost shows. Later, acknowledgements began to wait for their heads to leave, and the same ran with `--exchange 3`:

| | 0.2.0 | 47fd865 |
|---|---|---|
| Held | 18,000 in each | 18,000 in each |
| Relay's cores | 0.702, 0.649, 0.690 | 0.660, 0.691, 0.952 |
| Acknowledgement p50, ms | 69, 68, 68 | 78, 79, 93 |
| Acknowledgement p99, ms | 119, 117, 118 | 130, 131, 155 |
| Head p99, ms | 24, 25, 26 | 28, 28, 45 |
| Wait p99, ms | 49, 47, 50 | 49, 50, 80 |
| Stale results of a million | 0, 0, 0 | 0, 0, 352 |

In the last run the host withheld 236 CPU-seconds, against under 3 in every other. In the two before it, acknowledgements are about 11 ms later, and heads 3 ms at p99. The fixes were not measured one by one.

Then a relay began to count lost long datagrams for each lease. The same ran again, on a newly made machine:

| | 4463d91 | e6d7237 |
|---|---|---|
| Held | 18,000 in each | 18,000 in each |
| Relay's cores | 1.205, 1.158, 1.158 | 1.058, 1.173, 1.111 |
| Acknowledgement p50, ms | 72, 72, 77 | 71, 77, 75 |
| Acknowledgement p99, ms | 122, 122, 128 | 121, 128, 126 |
| Wait p99, ms | 60, 65, 64 | 59, 68, 61 |
| Stale results of a million | 381, 0, 0 | 0, 0, 0 |
| Complaints of turning stale | 526, 116, 294 | 447, 455, 509 |

No cost shows. The relay's cores are well above those of the first tables, and that is the machine's doing, as 0.2.0 now takes as many:

| | 0.2.0 | 90141fb |
|---|---|---|
| Held | 18,000 in each | 18,000 in each |
| Relay's cores | 1.138, 1.148, 1.158 | 1.185, 1.140, 1.138 |
| Head p99, ms | 24, 26, 23 | 26, 27, 26 |
| Wait p99, ms | 62, 63, 63 | 69, 61, 62 |
| Stale results of a million | 0, 0, 0 | 0, 5, 0 |
| Complaints of turning stale | 606, 477, 46 | 207, 668, 41 |

## A relay dies

`tickproof bench workloads/fault-crash.toml --subscribers 160000 --relays 4 --ramp 30s` ran alternately, with the subscribers on the same 32 cores. No run had a wrong, skipped or repeated result.
Both releases refused many and held nobody, so these runs say nothing about the target for a failover's wait.

| | 0.2.0 | a46c92d |
|---|---|---|
| Displaced | 31,372; 31,610 | 33,609; 33,282; 32,527 |
| Refused | 33,157; 29,621 | 31,952; 32,198; 26,879 |
| The displaced's longest wait p99, s | 7.3; 7.8 | 8.0; 7.9; 5.3 |

The same ran on a later day. No run had a wrong, skipped or repeated result.

| | 0.2.0 | 569252f |
|---|---|---|
| Held | 157,710; 160,000; 160,000 | 160,000 in each |
| Displaced | 35,062; 41,970; 40,624 | 45,429; 40,480; 39,172 |
| The displaced's longest wait p99, ms | 520, 470, 486 | 531, 478, 420 |
| Wait p99, ms | 202, 136, 132 | 234, 164, 148 |
| Relays' cores | 5.56, 5.32, 5.20 | 5.46, 5.33, 5.17 |

The wait's p99 is 16 to 32 ms longer in each pair. Three earlier pairs that day were worse in both releases: the host withheld about 200 CPU-seconds or more in four of the six runs, all six
left some subscribers not held, and their figures were not kept.

## The first fixes after 0.4.0, on a relay's hot path

`audience.toml` ran with 8,000 subscribers on a quiet machine, on 60a449b4 and 810f3af7 alternately. Every result was on time. This light load says nothing of capacity, or of the time to an acknowledgement.

| | Relay cores in three runs | Relay memory |
|---|---|---|
| 60a449b4 | 0.708, 0.664, 0.680 | 1,256 to 1,276 MB |
| 810f3af7 | 0.668, 0.687, 0.684 | 1,289 to 1,291 MB |

## A relay dies at the full rate, with witnesses and the shorter bound

`fault-crash.toml --subscribers 160000 --relays 4 --ramp 30s` ran on a quiet machine of 32 cores, on 60a449b4 and 9729656d alternately. Every run held all 160,000, displaced about 40,000, and lost, skipped and repeated nothing.

| | 60a449b4 | 9729656d |
|---|---|---|
| Acknowledgement at 400,000 trades/s, median, ms | 74, 74, 72 | 80, 81, 81 |
| The same at p99 | 126, 127, 123 | 132, 133, 133 |
| The displaced's longest wait p99, ms | 244, 251, 252 | 256, 254, 256 |
| Wait p99, ms | 97, 100, 91 | 96, 99, 98 |
| Share on time | 0.99998, 0.99991, 0.99988 | 0.99980, 0.99981, 0.99982 |
| Relays' cores | 5.18, 5.15, 4.81 | 5.31, 5.39, 5.38 |
| Members' cores | 2.17, 2.20, 2.02 | 2.27, 2.33, 2.29 |

An acknowledgement takes about 7 ms longer, and relays and members use 4 to 5% more by the medians. These runs do not say which fix costs what.

## A pause of the exchange, on a full core

`tipping.toml` ran with the command in its file, on 60a449b4 and 6adb75b6 alternately. On that machine 23,000 subscribers already took 0.95 to 0.99 of the relays' core before any pause, where the workload asks for 0.8. So both releases were late in all 40 seconds, and these runs show an overload, not a recovery. No result was wrong.

| | 60a449b4 | 6adb75b6 |
|---|---|---|
| Share on time | 0.85, 0.79, 0.73 | 0.75, 0.74, 0.73 |
| Held | 19,734; 12,062; 13,692 | 0; 0; 13,374 |
| Packets to relays a second, steady | 3,986; 4,637; 4,361 | 5,297; 4,697; 6,338 |

With 15,000 subscribers, on another machine of that kind, the core was still 0.84 to 1.0 busy before the pauses. The newer commit was worse in two of the three pairs, and the cause is not traced. No result was wrong.

| | 60a449b4 | 1d61d651 |
|---|---|---|
| Late seconds | 6, 5, 2 | 4, 13, 13 |
| Share on time | 0.947, 0.980, 0.985 | 0.991, 0.962, 0.932 |
| Held | 12,000; 13,200; 15,000 | 14,998; 0; 0 |
| Wait p99, ms | 555, 238, 216 | 221, 299, 576 |

## The same pause, on a core that is 80% busy

With 11,000 subscribers the core was 0.7 to 0.9 busy before the pauses in most seconds, as the workload asks. 60a449b4 and 586cee04 ran alternately. The difference that the full core showed is gone, so those runs measured a few per cent more work on a core with none to spare. That is an inference, and was not traced.

| | 60a449b4 | 586cee04 |
|---|---|---|
| Late seconds | 1, 3, 4 | 4, 1, 1 |
| Most packets to relays in a second | 10,747; 10,902; 28,832 | 26,762; 5,585; 4,718 |

Only these lines of the reports were kept, so the number held is not known.

## A broker's audience

Both commands of [Performance](../docs/performance.md) ran on 60a449b4 and 586cee04 alternately. No result was wrong, skipped, repeated or falsely fresh. The machine was slower than the one of the published figures: 0.4.0 itself held 8,700 to 10,700 browsers a core, against 13,600 to 14,000.
The host withheld 11, 3 and 246 CPU-seconds from the three runs of 60a449b4, and 90, 17 and 74 from the others.

| | 60a449b4 | 586cee04 |
|---|---|---|
| Browsers: relay cores | 1.782, 1.685, 2.075 | 1.851, 1.941, 1.822 |
| Browsers: wait p99, ms | 104, 94, 115 | 100, 106, 103 |
| Browsers: acknowledgement, median and p99, ms | 70/124, 69/121, 74/134 | 85/142, 86/146, 85/149 |
| Datagrams: relay cores | 1.873, 1.829, 1.876 | 2.089, 1.962, 2.051 |
| Datagrams: wait p99, ms | 118, 109, 105 | 116, 109, 117 |
| Datagrams: acknowledgement, median and p99, ms | 70/123, 70/122, 71/122 | 88/153, 86/147, 88/148 |
| Datagrams: held, of 30,000 | 29,700; 30,000; 30,000 | 30,000 in each |

The browsers' difference lies within the older commit's range, and the datagrams' does not. No later fix was measured, among them the writer that keeps pages which a disk does not take.
