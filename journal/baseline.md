# The baseline

Commit `1cced69728050109d3e37f938ba9cbe460b36a05`, tagged `baseline`, is the first at which
`bench workloads/kestrel.toml --subscribers 5000` held every subscriber at 400,000 trades/s.

That run, on a 32-core EPYC with other work at a load of 47 to 66: 5,000 held, none refused, 892,025 results all checked and no
promise broken. Wait p50 34 ms and p99 113 ms, acknowledgement p99 132 ms, first result p99 234 ms. The relay used 0.361 core and
478 MiB. The three runs before it, on older commits at a load of 70 to 160, held nobody.

It is not a naive starting point. It already has the loop for each core and the [flat forest](forest-layout.md), whose own gains are
measured in their own files.

## Against 644f7a7

The two were run alternately on an idle 32-core EPYC, with 18,000 subscribers by datagram and the shortened workload of
[performance.md](../docs/performance.md#relay-cost): 2 minutes of history and 16 s, the burst at 8 s, and no warm-up run.

**The baseline was patched first.** ff48484 changes only the benchmark's swarm, and by itself cuts measured relay CPU by about a quarter.
The bare tag would have credited that to the relay. So the baseline here is `git checkout baseline && git cherry-pick ff48484`, on a
temporary branch that has since been deleted. Each side ran its own harness, with the same flags apart from the peers.

These are all the runs, in order. Each held all 18,000, refused nobody, checked all of its 1.04 to 1.05 million results, broke no promise and
sent 3,465 to 3,469 bytes a second to a subscriber. Times are in milliseconds.

| Run | Relay cores | Kernel's part | Subscribers a core | MiB | Wait p50, p99, max | Worst class p99 | First result p99 | Acknowledgement p99 | Exchange cores |
|---|---|---|---|---|---|---|---|---|---|
| Baseline | 0.638 | 0.437 | 28,213 | 471 | 32, 75, 96 | 78 | 192 | 124 | 1.44 |
| 644f7a7 | 0.573 | 0.396 | 31,414 | 486 | 28, 51, 67 | 59 | 171 | 115 | 1.09 |
| Baseline | 0.635 | 0.411 | 28,346 | 479 | 31, 57, 75 | 59 | 192 | 119 | 1.33 |
| 644f7a7 | 0.606 | 0.408 | 29,703 | 475 | 29, 54, 72 | 58 | 141 | 116 | 1.20 |
| Baseline | 0.628 | 0.413 | 28,662 | 479 | 31, 57, 76 | 59 | 160 | 119 | 1.32 |
| 644f7a7 | 0.591 | 0.402 | 30,457 | 475 | 29, 53, 66 | 61 | 187 | 116 | 1.16 |

The gain is small. By medians the relay takes 7% less CPU and the exchange 13% less, and the overall wait p99 fell from 57 to 53 ms. In those three
the ranges do not overlap. The worst class, the first result, memory and bytes did not measurably change. The baseline already had datagrams
and already met the targets for waits.

## Against the brokers

Each run of 644f7a7 above was followed by its peers, and then by the same at 2,000 subscribers (3,483 to 3,487 bytes a second each).
Cells give cores, and the wait p99 in milliseconds.

| Round | Subscribers | Relay | Floor | Valkey | NATS |
|---|---|---|---|---|---|
| 1 | 18,000 | 0.573, 51 | 0.471, 67 | 0.763, 115 | 1.779, 430 |
| 1 | 2,000 | 0.115, 36 | 0.048, 9 | 0.086, 16 | 0.157, 12 |
| 2 | 18,000 | 0.606, 54 | 0.491, 69 | 0.894, 174 | 1.956, 135 |
| 2 | 2,000 | 0.132, 46 | 0.056, 9 | 0.083, 13 | 0.168, 13 |
| 3 | 18,000 | 0.591, 53 | 0.431, 64 | 0.684, 98 | 1.583, 88 |
| 3 | 2,000 | 0.116, 39 | 0.055, 9 | 0.088, 14 | 0.163, 14 |
| 3 | 18,000, by TCP | 0.717, 52 | | | |

- The relay's slope was 1.08, 1.09 and 1.26 times the floor's, against a target of 1.2. In round 3 all the peers were cheaper than before and the relay
  was not. The cause was not found.
- The run by TCP had no peers of its own. It is 1.66 times its round's floor, a miss, and would be 1.46 times the dearest floor.
- An [earlier comparison](datagrams.md) put the relay at 0.97 times the floor, and that did not hold. Since then the floor has fallen from 0.78 to 0.47 core and
  the relay only from 0.76 to 0.59. Presumably the floor paid more than the relay to wake its readers, which ff48484 took from both.
- The goal of half Valkey's slope needs 0.34 core for the added 16,000. The kernel's part alone is 0.35, so it takes fewer or cheaper packets.
  [relay-io.md](relay-io.md) has the profile and what was tried.

## The whole workload, at the end

One unshortened run of `8424243` at 18,000 subscribers gave the relay the same 0.58 core, but the floor 0.37 and Valkey 0.62. So the ratios were 1.56 and 0.94, against
1.23 and 0.78 in the shortened runs. It was another machine, where a write cost 7.4 µs and not 9.3, and the relay had five minutes of history to prove first windows from. With a run at 2,000, the slope was 1.43 times the floor's, which misses 1.2. I did not
separate the two causes. The README quotes this less flattering run.

The baseline's own command, at 5,000 subscribers by TCP, held all at a wait p99 of 26 ms and 0.233 core. That was on an idle machine, so it does not compare with the baseline's first run.
