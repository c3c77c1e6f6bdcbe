# The baseline

[relay-cost.md](relay-cost.md) has the latest comparison with the baseline.

Commit `1cced69728050109d3e37f938ba9cbe460b36a05`, tagged `baseline`, is the first at which
`bench workloads/kestrel.toml --subscribers 5000` held every subscriber at 400,000 trades/s.

That run, on a 32-core EPYC with other work at a load of 47 to 66: 5,000 held, none refused, 892,025 results all checked and no
promise broken. Wait p50 34 ms and p99 113 ms, acknowledgement p99 132 ms, first result p99 234 ms. The relay used 0.361 core and
478 MiB. The three runs before it, on older commits at a load of 70 to 160, held nobody.

It is not a naive starting point. It already has the loop for each core and the [flat forest](forest-layout.md), whose own gains are
measured in their own files.

## Against 644f7a7

The two were run alternately on an idle 32-core EPYC, with 18,000 subscribers by datagram and a shortened
workload: 2 minutes of history and 16 s, the burst at 8 s, and no warm-up run.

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

## The whole workload at 8424243

One unshortened run of `8424243` at 18,000 subscribers gave the relay the same 0.58 core, but the floor 0.37 and Valkey 0.62. So the ratios were 1.56 and 0.94, against
1.23 and 0.78 in the shortened runs. It was another machine, where a write cost 7.4 µs and not 9.3, and the relay had five minutes of history to prove first windows from. With a run at 2,000, the slope was 1.43 times the floor's, which misses 1.2. I did not
separate the two causes.

The baseline's own command, at 5,000 subscribers by TCP, held all at a wait p99 of 26 ms and 0.233 core. That was on an idle machine, so it does not compare with the baseline's first run.

## Against 119cb81

The patched baseline and 119cb81 were run alternately on an idle 32-core EPYC, on the whole standard workload with 18,000 subscribers by datagram and no warm-up
run. These are all the runs, in order. Each held everyone, checked all of its 3.43 million results and broke no promise.

| Run | Relay cores | Kernel's part | MiB | Bytes a second for each | Wait p50, p99, max | Worst class p99 | First result p99 | Exchange cores |
|---|---|---|---|---|---|---|---|---|
| Baseline | 0.664 | 0.435 | 635 | 3,341 | 30, 63, 112 | 65 | 144 | 1.25 |
| 119cb81 | 0.533 | 0.371 | 780 | 2,940 | 26, 46, 60 | 51 | 127 | 1.03 |
| Baseline | 0.653 | 0.428 | 637 | 3,343 | 29, 54, 79 | 56 | 143 | 1.18 |
| 119cb81 | 0.564 | 0.397 | 782 | 2,940 | 27, 47, 59 | 50 | 133 | 1.08 |
| Baseline | 0.701 | 0.456 | 633 | 3,338 | 31, 58, 96 | 59 | 145 | 1.28 |
| 119cb81 | 0.545 | 0.384 | 769 | 2,940 | 27, 47, 80 | 51 | 130 | 1.05 |

The relay takes 18% less CPU and sends 12% fewer bytes, for 23% more memory. Each side ran its own harness, and the newer swarm is cheaper, which may spare the relay some
contention. That was not measured apart. The gain also leans on loopback's long datagrams: against `dfd18f8`, three alternating runs of `b1ae413` gave 17% less by default, 11% less at an
MTU of 1,500, and 5% less by TCP alone.

| Round | Subscribers | Relay | Floor | Valkey | NATS | Slope against the floor |
|---|---|---|---|---|---|---|
| 1 | 18,000 | 0.533 | 0.464 | 0.789 | 1.413 | 1.02 |
| | 2,000 | 0.115 | 0.056 | 0.084 | 0.158 | |
| 2 | 18,000 | 0.564 | 0.423 | 0.774 | 1.543 | **1.23** |
| | 2,000 | 0.109 | 0.053 | 0.085 | 0.153 | |
| 3 | 18,000 | 0.545 | 0.470 | 0.755 | 1.529 | 1.06 |
| | 2,000 | 0.109 | 0.059 | 0.095 | 0.169 | |

In the round that missed, the relay's dearest run met the floor's cheapest. They run a minute apart, and the floor alone moves by a tenth. The earlier slope of 1.43 was from
another machine, where the floor was cheaper, so the step from it to 1.06 overstates the gain.

**Where the time goes.** A profile at `ee30cbd`, in thousandths of a core out of 486:

| Datagrams | Proving and the loop | Following the feed | TCP writes | First windows | The rest |
|---|---|---|---|---|---|
| 285 | 112 | 47 | 13 | 9 | 20 |

Datagrams alone are over half, and on loopback about half of that is the receiver's side of the kernel. Half of Valkey's slope is 0.34 core, and the relay's kernel time alone grows by as much. So
the goals need [fewer packets](linger.md), and not the faster code that [was tried](relay-io.md).
