# Making the simulator collapse where real relays do

The prices of leases and of longer bundles have [changed since](busy-relays.md#what-a-catch-up-costs).

**The problem.** With one core 80% busy, a pause of 400 ms in the feed left real relays late for 23 to 40 s. The simulator charged 2 µs for an incoming packet and 3 µs for reading it.
It did all work in one queue, stopped charging for packets once that queue held 10 ms, and priced a first window like a live update. Rules that were tuned in it would have been tuned for another machine.

## Measurements

These are of 0.3.0, from `tickproof bench` with `--wire --relays 6 --server-cores 1 --relay-arg=--threads=1`, on `tipping.toml` and `bell.toml`.
Each second I read every thread's CPU time and the device's packet counts, and `perf` split the relays' core by call stack.
**The machine was busy with compilers,** so one and the same work cost up to twice as much in one run as in another. Each case is one run.

| Work | Measured | Charged before | Now |
|---|---|---|---|
| The kernel receives a packet | 3 µs in a flood of 68,000 a second, and 4 to 10 at a few thousand | 2 | 6 |
| All that a request costs in a flood, that included | 10 to 11 µs | 5 | 12 |
| An update by datagram, proven and sent | 5.6 to 11 µs | 6 | 7 |
| An update to a browser, with its acknowledgement | 23 µs, and over 30 in noisier runs | 8 | 19 |
| A first window of the standard mix, 15 KB on average | 270 µs of the proving threads | 20 a piece | 40 a piece and 10 a kilobyte |
| A TLS handshake | Roughly 200 µs | None | 200, and two round trips |
| Rebuilding 20,000 trades a second at six relays | 0.13 to 0.22 core | Only in one case | 20% of the work, wherever processors are short |

The prices of a nonce, a lease and a connection are estimates, and so is the split of a first window into pieces and kilobytes.
The request's 12 µs is just above what I measured. It is the one fitted number, and the row at 80% below is what it was fitted to.

## Simulated beside real

Simulated runs have the same relays, market and windows, and a tenth of the subscribers. "Earlier" marks real runs that I did not make myself.

| Case | Real | Simulated |
|---|---|---|
| The pause at about 63%: seconds under 99% on time | 4 from the pause on, with 14,000 | 2 and 2 |
| At 65 to 75% | Earlier: it tipped twice with no fault. With 16,000 it did not tip, but noise made most seconds a few percent late | 5 and 14, at 72% |
| At 80% | Earlier: 23 to 40 | 18 to 24 on six seeds |
| At about 85% | All 34 that were left, with 23,000. Earlier too it never recovered | All 34, twice |
| Results on time during that collapse | Mostly under 10% | About 56% |
| Packets from each subscriber in its worst second | About 4 | 6.8 |
| The bell: refused | Earlier: 38% of 20,000. On the busy machine 53% | 41 to 48% on five seeds |
| The bell: first result p99 | Earlier: 21 s. On the busy machine some never got in | 19 to 23 s |
| `heavy.toml`: the light queries' p99, alone and with costly neighbours | Earlier: 38 and 209 ms | 41 and 59 ms. **Not reproduced** |

So the simulator tips at the same load and for about as long, but its collapse is shallower. A second real run with 23,000 refused half of them during the ramp and so never tipped, which shows how much the machine's noise decides.
I got no clean real run of browsers near their limit: with 5,000 the core was full during the ramp, and 654 and 1,677 were refused in two runs. Simulated browsers ride out the pause at 80%, and that is unconfirmed.

## What was tried

Seconds under 99% on time at 80%, with the kernel already outranking the threads:

| Prices in µs: receiving, reading, an update | Staging | Seconds |
|---|---|---|
| 4, 4, 7.75 | The crowd is 10 s old | 2, and 3 at 85% |
| 5, 6, 7.75 | It ages for 30 s on whole cores, which then shrink at once | 4 and 5, and 32 and 35 at 85% |
| The same | With 7,600 subscribers | 5 and 5 |
| 6, 6, 7 | As in the second row | 23, 26 and 40 |
| 6, 6, 7 | The processors shrink in 16 steps | 2 to 3 |
| **6, 6, 7** | **The same, with a mistake mended** | **18 to 24** |

- The fourth row matches the real figures best, and I did not keep it. Its peak of requests after the pause was only 2.2 a second, so the sudden shrinking had most likely tipped it beforehand.
- The mistake in the fifth was that rebuilding was counted twice in the demand, so the true load was 64%.
- I guessed that small relays hid the collapse, because echoes of marked packets are a larger share of their work. Three times the subscribers changed nothing.
- For `heavy.toml` I added costly subscribers until the work grew over fivefold, as it does for real. The light p99 went from 53 to 57 ms, because live updates keep their share of the processor.
  So the real harm seems to come from something that is not modelled, such as memory, caches or locks, or needs a market ten times as large. I did not find out which.
