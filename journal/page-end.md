# Rebuilding 10,000 lanes

Format 2 replaced the figures and the threads here: see [the cost of rebuilding](rebuild-cost.md).

**Problem.** With 10,000 symbols the wait p99 was [93 to 133 ms](query-shapes.md). One epoch in 32 ends a page, and the exchange and then each
relay pay for it. Timers at `2d8c7b6`, medians of two runs in ms:

| | Copy, hash the body, sort | Append | Tables | Seal lanes, on four threads | New peaks | Labels and directory | Wait for the file's hash |
|---|---|---|---|---|---|---|---|
| Most epochs | 1.8, 2.1 | 3.5, 4.3 | 0.7, 0.8 | | | 1.9, 2.2 | |
| A page's end | 1.8, 2.1 | 3.3, 4.6 | 1.1, 1.3 | 10.3, 8.5 | 1.5, 1.7 | 3.3, 3.8 | 5.5, 3.5 |

**Options.** Staggering the lanes' page ends, or letting a head name its page file an epoch late, would take the work off the path. Both
break what makes recovery simple, that a page's last head proves a checkpoint and every file. Neither was built. Most of the time above was on one thread, so I
shared it out instead.

**Choice.** A block of 128 lanes appends, seals, relabels and hashes its own part of the page file, and the file's digest became a tree over those parts
(`ff67989`). Up to four threads take blocks, but only at a page's end or from 1,500 segments on. Peaks became a shared list, with one allocation for each
lane and page (`bb798d8`).

The first measurement showed no gain at a page's end: 30 and 31 ms against 30 and 43. The example used the system's allocator and the program does not, and a
profile showed much copying and allocation. It now uses the program's. The next runs were too noisy to part the two commits (14 and 17 ms for the first,
23 and 17 for the second, 19 and 54 before).

`examples/proofs` with 10,000 symbols, alternating, on five cores at a load of 25:

| | Before (`1a3713c`) | After (`b0d7740`) |
|---|---|---|
| Rebuilding, mean, ms | 6.9, 6.8, 6.8 | 4.4, 4.6, 4.3 |
| At a page's end, median, ms | 24, 25, 21 | 11, 15, 13 |
| The same with 1,000 symbols | 4.8, 4.7 | 2.7, 2.8 |

`bench workloads/wide-symbols.toml --history 20s --duration 20s`, the last build before these changes and then `be7caf2`. Other changes to the relay lie between the two.

| Subscribers, seed | Cores | Head p99, ms | Wait p99, ms | Relay cores | Relay MiB |
|---|---|---|---|---|---|
| 1,000, 114 | 5 for all processes | 55 → 35 | 139 → **123** | 0.168 → 0.175 | 398 → 511 |
| 1,000, 114 | 32, at a load of 17 | 32 → 19 | 66 → 53 | 0.153 → 0.181 | 414 → 509 |
| 10,000, 214 | 32, at 14 | 32 → 18 | 90 → 57 | 0.458 → 0.392 | 497 → 575 |
| 1,000, 314 | 32, at 20 | 33 → 23 | 73 → 51 | 0.162 → 0.201 | 411 → 541 |

Threads help only where cores are free: the first row still misses 100 ms. On the quieter machine the old build met it too. The price is about 0.03 core and 100 MiB
at this size, for the threads and [the chain of bars](leaving-edge.md).
