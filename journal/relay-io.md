# The relay's I/O: a task for each connection, or a loop for each core

[relay-cost.md](relay-cost.md) has the costs of the relay that replaced this one. It keeps the loop for each core.

**The problem.** At 18,000 subscribers of the standard mix a relay sends 50,400 results a second, most of them a few
hundred bytes. Whatever it spends around each write is the cost of a subscriber.

**Two relays.** The first (5b34b88, replaced in 1ee0bd8) gave each connection a Tokio task, woken from a wheel of due
epochs, which proved and wrote whatever was due, first windows included. The second has four `mio` loops that walk a
list of due connections, and hands long proofs to other threads.

To compare I/O alone, the first one's `crates/relay` and `relay.rs` were built inside the tree of 2a9aebc, so both had the
same prover. Standard mix with 2 minutes of history, 16 s with the burst, 18,000 subscribers by TCP, on an otherwise idle
32-core virtual machine, alternately. Everyone was held in every run.

| Relay | Cores, three runs | Of that in the kernel | Wait p99, ms | First result p99, ms | Memory, MiB |
|---|---|---|---|---|---|
| A task for each connection, 4 threads | 1.25, 1.19, 1.23 | 0.82, 0.77, 0.79 | 101, 75, 75 | 199, 305, 353 | 556–582 |
| 4 loops | 0.85, 0.93, 0.91 | 0.64, 0.71, 0.68 | 61, 63, 65 | 142, 149, 137 | 486–494 |
| A bare loop of writes, no proofs | 0.78, 0.76, 0.90 | | 111, 102, 206 | | |

The loops take 26% less CPU and halve the time in user space, from 0.42 to 0.22 core with rebuilding. Part of that is
an order that tasks cannot give: a loop sorts its due list by symbol, so neighbours find the same trees in the cache. The
two effects were not measured apart. The loops stay, also because pacing and the order of overload need one place that
decides what runs next.

**How many loops.** With datagrams. The two halves of the table had different swarms (see below), so compare within each.

| Commit | Loops | Cores | Wait p99, ms |
|---|---|---|---|
| 2a9aebc | 1 | 0.86, 0.83, 0.86 | 160, 132, 136 |
| 2a9aebc | 4 | 0.74, 0.76, 0.82 | 63, 62, 62 |
| 15a72ca | 4 | 0.65, 0.63, 0.55 | 64, 71, 57 |
| 15a72ca | 8 | 0.71, 0.63, 0.61 | 66, 54, 50 |

**Wrong guesses.**

- I expected one loop to be the cheapest, since it shares the most. It was the dearest, all of it in the kernel. The largest entry
  in the profile (15%) was the unlock that ends a wake-up: on loopback the sender pays to wake the subscriber's thread, and I take it
  that a slower sender finds it asleep more often. The swarm has since paused between rounds, as a remote machine costs a relay no wake-up.
- The loop's own code was 4.5% of its profile, presumably cache misses. Touching 25 connections ahead of their turns, with unfragmented
  datagrams in the same commit, gave 0.65, 0.63, 0.55 core against 0.67, 0.64, 0.60: lower in each pair, but within the spread of the runs.

**Later trials.** A busy machine moves these figures by more than the changes do, so each pair ran at the same moment on the same twelve cores: the
standard mix with 5 minutes of history, 18,000 subscribers each, 29 s and no burst. One pair a row.

| Change | Cores without, with | Wait p99, ms | Outcome |
|---|---|---|---|
| mimalloc, for its huge pages | 0.532, 0.512 | 64, 64 | Kept. Proving fell by 13%, for 100 MiB more memory |
| Prefetching the next connections and the newest view (`c16ea20`) | 0.487, 0.484 | 59, 60 | Removed. It needed `unsafe` |
| No pacing, so half the wake-ups | 0.449, 0.436 | 76, 70 | Not taken: real networks drop bursts |
| 2 loops in place of 4 | 0.475, 0.453 | 64, 61 | Left to `--threads` |
| 1 loop in place of 4 | 0.510, 0.455; later 0.478, 0.420 | 60, 79; 55, 63 | Left to `--threads` |

So one loop is the cheapest after all, now that the swarm no longer has to be woken. I took the gain for four loops each missing the same trees in the cache, and
expected prefetching to win it back. It did not, and half of the gain is in the kernel. Four stay the default, because connections do not move between loops: a
relay packed by its average load would have no room for a burst, or for a crowd of `ALIGNED` queries.

Decoding a varint a word at a time (`ee30cbd`) took rebuilding from 2.19 to 1.88 ms an epoch, and a filtered proof from 80 to 64 µs, as the means of two alternating runs.

**What is left.** Two thirds of the relay's time is the kernel sending packets, so the next gain is in
[fewer and cheaper packets](datagrams.md), not in this loop. io_uring was not built: before the code it measured 7.1 µs a write against 7.3.
