# Verifying once for a whole firm

## The problem

A program in Java, C++, kdb or Excel had no way to read the feed. Server-sent events reach all of them, but such a reader keeps only one short id, and the server may have restarted since it gave that id.
The id must still resume with no gap or repeat, and must never pass silently from a lost history into a new one.

`watch --after` had the same weakness. A place that is only an epoch was told `rewritten` whenever it lay within a stop of the exchange, even a plain one, and the audit had been relaxed to allow that.

## What an id holds

| Option | Outcome |
|---|---|
| The epoch alone | It cannot tell a plain stop from a rollback, so it must raise false alarms or miss true ones |
| The epoch and the [stint](stints.md), always | Not built. It is exact, but adds about 40 characters to every result, and no id could be typed by hand |
| The epoch at which the stint resumed, in place of the whole stint | Not built. It is shorter, but the verifier would need a second way to find a branch |
| The stint only for a result from before that stint resumed | Chosen |

An epoch that was signed as it ended lies within no stop of its own history. If it later lies within a stop, it has been lost, so the existing rule is exact for it. Only the other results need their stint, and the verifier did not change.
It also follows that equal ids mean equal results: a lost epoch 41 has the id `41`, and the one that replaced it lies within a stop and has `41@…`. The server can therefore match readers to remembered events by id alone.

At first the stint was part of the result's own `id`. A program that read ids as numbers then failed on a new feed's first 7 epochs, and after every stop of the exchange.
Now the result's `id` is its epoch, with `@TIMELINE` only after a recovery, and the id with the stint follows in a block with no data, which Chromium resumes from. The feed's first stint gets no such block, so a feed that has never stopped has only numbers.
The price is that a reader which overlooks that block, or resumes from before the feed's first start, can get a needless `rewritten`. It never misses one.
In a run with 1,632 connections through a stop of 6 s and a recovery, readers that overlooked the block got 23 needless events, and the others none.

## One rule for joining, resuming and falling behind

A reader holds a place and no queue. It reads a shared log of events, each of which was formatted once. If no log goes on from its place, the server subscribes from there, and that subscription runs only 256 KiB ahead of its fastest reader.
A subscription ends as soon as it produces an id that another of the same query has, and its readers look for a log again.

| Option, none of them built | Why not |
|---|---|
| A queue for each reader, and a disconnection when it is full | Freshness would be judged before the wait, and a reconnection needs the replay anyway |
| Keep each `SELECT *` window for late joiners | Memory would grow with every window, and the server would have to apply every kind of change that a result can carry. Asking a relay took 84 ms for a window of 23 kB, and 0.3 s for one of 10 MB |
| One client for all subscriptions | It would check one signature an epoch, not one for each subscription. But a client's queries share one relay, so one replay from the archive would move them all, and one false id could have honest relays rejected for all |
| Resume one step early, so that a `SELECT *` goes on with a change and not with a whole window | It needs a step more of history than relays may keep, and a first result after a rewrite must be whole anyway |

Two faults of the first draft were found by reading it. It gave new readers a query's last result however old, but a query with a step of an hour learns of a rollback only with its next result. A result is now proven again for new readers after 2 s.
And a `/query` for an unaligned step starts a new rhythm, which new readers then joined, so that one query could gather a subscription for each epoch of its step. New readers now keep to the oldest rhythm.

A third fault gave a wrong answer. A log drops its oldest entries one at a time, so it could drop a `rewritten` and keep the result after it. A reader that resumed from the last lost result then passed into the new history untold.
With a `SELECT *` of 90,000 trades and a step of 5 s, 13 of 40 resumes after a recovery did so. A log that has dropped a `rewritten` now takes no reader from before it.
A log also dropped its `stale` 30 s into an outage, and later readers heard nothing, so that entry is now repeated.

## Speed

The aim was 5,000 readers on one core with under 5 ms added at p99. The core holds them easily, and the delay misses the aim by far.
These are runs of `crates/serve/examples/readers.rs`, of 10 to 20 s each, with every result checked. The machine's 32 cores had a load average of 48 to 100.

| Readers and queries | Runs | Median (ms) | p99 (ms) | Bare writes, p99 (ms) | CPU for a result (µs) |
|---|---|---|---|---|---|
| 5,000 of 100, each second | 7 | 6.5–8.9 | 30, 34, 34, 34, 35, 38, 62 | 10–13 | 27–30 |
| The same, and 100 readers of the whole tape who read nothing | 2 | 7.5, 8.5 | 36, 45 | 12 | 29 |
| 5,000 of one, each second | 1 | 78 | 148 | 61 | 25 |
| 5,000 of 100, each epoch | 1 | 64 | 147 | 59 | 17 |
| 500 of 100, each second | 7 | 0.8–1.6 | 9–15 | 1 | 86–96 |

A bare write to a loopback socket takes 8 to 13 µs here, because the sender also pays for the receiving side. The most popular query has 750 readers, so no server that writes to each socket from one core meets 5 ms on this machine.
The kernel has 73% of the server's time. The largest entry in the profile is a kernel unlock, at 16%, which is probably the waking of readers that the bare writes do not pay for. No function of the server's has 3%.
Writing to sockets without the HTTP library could therefore gain a quarter at most, and was not built. Several cores were not measured.
A profile with call stacks bore that out. Of 23.5 µs for a result, the one `writev` took 17, and 6 of those went to waking the reader. A bare write took 11.7 µs, and the p99 was 19 ms against a floor of 11.5.

Eight replays of the whole tape, at about 50 MB/s together, shared one core with a live reader. Its worst delay from an epoch's end was 79, 137 and 240 ms, where a direct client's was 79, 78 and 132.
But the first such burst after the server's start delayed it by 0.8 to 1.3 s. The server then grew to 590 MB, and spent 69% of its time in the kernel's clearing of new pages.

With 500 readers, the late results came as whole epochs at irregular times. In one such run the server waited 100 ms in 10 s for its core, and the host took a further 5% of that core. So that row's p99 probably measures the machine.

After a kill and 3 s without a server, 5,000 readers of 100 queries all resumed within 6.2 s with no gap, repeat or refusal, and ended on 100 subscriptions again. They shared three cores with the server and the whole network.

## Closer to the floor

The floor above was too low. It took the best of ten rounds of writes that woke nobody, and so made half of the delay look like the server's.
The example now also runs a server that only writes, to readers that have to be woken. With 1,035 readers due in the busiest epoch, its p99 is 14 to 16 ms, so only about 5 ms could be gained.

The kind of system call does not matter. In a small C program, the median write of 200 bytes to one of 5,000 sockets took 11.9 µs with `writev`, with `send`, and with io_uring in batches of 1,000. With Reno in place of BBR, or a reader that never sleeps, it took 10.6 to 13.0 µs.

Commit d024d350 has three changes behind switches. They ran in turn for 10 s each, with 5,000 readers of 100 queries, while other work filled the rest of the machine.

| Change | Median (ms) | p99 (ms) | CPU for a result (µs) | Memory (MB) |
|---|---|---|---|---|
| None | 5.8, 6.3, 6.0 | 23, 31, 22 | 23.6, 25.4, 25.6 | 232 |
| One buffer for a chunk, in place of three | 5.3, 5.8, 6.5 | 20, 22, 26 | 22.0, 24.0, 27.0 | 258 |
| A scheduler for a single thread | 5.6, 5.7, 5.3 | 21, 21, 26 | 23.6, 23.8, 25.4 | 231 |
| Writing without the HTTP library, and without chunks | 5.3, 5.3, 5.7 | 30, 19, 24 | 22.4, 21.2, 23.4 | 128 |
| The last two together | 4.9, 4.9, 5.0 | 18, 17, 21 | 20.6, 20.4, 23.0 | 130–147 |

The last two were kept, but with chunks. Without them a reader could not tell a fixed interval that has ended from one that was cut short. The HTTP library still parses each request and writes the response's head.
These runs took turns for 20 s each, on a quieter machine:

| Server | Median (ms) | p99 (ms) | CPU for a result (µs) | Memory (MB) |
|---|---|---|---|---|
| Before | 5.9, 5.5, 5.4 | 22.1, 20.0, 18.5 | 23.5, 22.6, 21.6 | 209 |
| Now | 5.2, 4.8, 4.9 | 19.2, 17.8, 17.6 | 21.8, 21.0, 20.6 | 106 |
| The trial without chunks | 4.6, 4.7, 4.5 | 16.4, 16.6, 16.5 | 20.2, 19.8, 18.8 | 132, 157, 152 |
| Only writes, in the same runs as "Now" | 3.8, 3.9, 3.7 | 14.3, 15.7, 14.2 | | |

On the busy machine the gain was within the noise, with a p99 of 28.0, 19.9 and 22.6 ms before and 25.1, 19.2 and 22.4 after. With a result each epoch there was none: one run of each gave 58 ms.

The aim of 5 ms is still missed, and two further ideas were not built. Checking a head's signature once for all subscriptions would save about 5% of the CPU, by the profile, but would put a cache into the trusted code.
Spreading each query's readers over the ten epochs of its step would take ten subscriptions for one, and 500 readers an epoch would still need 7 ms for the writes alone.
