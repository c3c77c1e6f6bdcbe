# The new delivery and shared proofs, against 0.3.0

Each build ran its own benchmark, and so its own subscribers, alternately on one virtual machine of 32 cores. [Performance](../docs/performance.md) has the commands.
The old build is 6400c78. It cannot read a workload's `transport`, so both builds were given `audience.toml` without that line, and used datagrams by default.

## audience.toml, with 0eb2e309

*Withheld* is how long the machine's processors waited for the host's, over both runs of a row. The first round was quiet, and the others were not.

| Round | Build | Withheld, s | 18,000 browsers: cores | Wait p99, ms | 30,000 by datagram: cores | Wait p99, ms |
|---|---|---|---|---|---|---|
| 1 | Old | 1 | 1.62 | 96 | 1.69 | 106 |
| | New | 1 | 1.29 | 79 | 1.25 | 81 |
| 2 | Old | 111 | 1.88 | 120 | 1.66 | 99 |
| | New | 112 | 1.76, not held | 721 | 1.28 | 79 |
| 3 | Old | 588 | 1.59 | 92 | 2.36, not held and 20 refused | 364 |
| | New | 460 | 1.55 | 98 | 1.71 | 123 |

The quiet round gained 1.26 times as browsers and 1.34 by datagram, where the aim was 2. Bytes fell from about 5,780 a second to 4,430. Memory rose by up to 4%, and first results took about as long.
[Browsers' cost](browser-cost.md) and [cohorts](cohorts.md) say what limits each.

## tipping.toml, with 30b3985c

| Build | Seconds with under 99% on time | Stale results | Refused | Wait p99, ms |
|---|---|---|---|---|
| Old | 13; 12; 27 | 417,042; 12,402; 780,757 | 780; 0; 0 | 2,302; 1,320; 6,906 |
| New | 1; 2; 5 | None | None | 136; 168; 387 |

The old build's report does not count those seconds, so they are the ones with over 640 late results. Its first and third runs were late before the pause.
The new build's third run was late twice for about two seconds, far from the pause. The cause is not known.

## Single runs, with no old build beside them

| Build | Run | Outcome |
|---|---|---|
| 30b3985c | The standard mix, 100,000 on sockets | All held; 40,500 a core |
| | The same with raw frames | All held; 63,800 a core |
| | `sessions.toml`, 100,000 on eight cores | 99.7% on time and a wait p99 of 236 ms, since all are due in one epoch. 99 had no result in time for the start |
| 2b264ea7, on a noisy host | The standard mix, 18,000 browsers | All held; 14,300 a core |
| | `bell.toml`, 20,000 | Nobody refused; first result p99 8.1 s; 21 late seconds, so not held |
| | `heavy.toml` | 1.93 cores; the light groups' wait p99 was 560 ms, with the swarm and the machine named as limits |
| | `chains.toml` | All held, on 1.63 cores and 2,465 MiB |
| | `region.toml`, 12,000 | The displaced waited 7.9 s at p99, and 63% of the others' results were on time, with the line and the machine named as limits |

## The release

6400c78 and 77d97b1 ran alternately on a quiet machine of 32 cores, with `--wire --server-cores 4 --relays 1 --exchange 1`. Both were given `audience.toml` without its `transport` line, which the older build does not read.
Every run held everyone and checked every result, and none was wrong.

| Measure | 6400c78 | 77d97b1 |
|---|---|---|
| 18,000 browsers: subscribers for each relay core | 10,573; 10,454; 10,448 | 14,008; 13,647; 13,975 |
| 30,000 by datagram: the same | 16,937; 17,369; 17,552 | 24,793; 24,732; 24,370 |
| Bytes a second for each | 5,747 to 5,804 | 4,416 to 4,465 |
| Wait p99 in ms | 95 to 111 | 91 to 95 |

The gain is 1.3 and 1.4 times, where the goal was 2.

The last build, c567226, also alternated with the two earlier ones on the standard mix, with 18,000 subscribers for 13 s and 12 to 16 s of history. Everyone was held, and every result was right.

| Subscribers for each relay core | The earlier build | c567226 |
|---|---|---|
| As browsers with `--wire`, against 6400c78 | 17,321; 16,005; 16,969 | 17,857; 17,893; 17,964 |
| By datagram on loopback, against the baseline, 1cced69 | 28,213; 28,708; 27,190 | 35,156; 33,088; 34,026 |

In one run each with 100,000 subscribers, `sessions.toml` held all with no late result. `busts.toml` held 98,000, with 8,467 late results in five seconds, so its goal is missed.
