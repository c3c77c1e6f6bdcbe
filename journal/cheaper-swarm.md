# A cheaper swarm

**Problem.** A simulated subscriber of the standard mix cost 110 to 127 µs a second, several times what it cost its relay. The aim was a third of that, so that 32 cores could hold 500,000,
with every byte still checked and every subscriber still the product's own state machine.

**Result.** Side by side with the old swarm, the new one takes 0.59 to 0.69 of the CPU. **The aim of a third is missed** at the sizes that four cores allow, and 500,000 of the standard mix were not run.

## Where the time went

A profile of 6400c78, with 12,000 subscribers and 100,000 trades/s, at 103 µs a subscriber-second:

| Part | Share |
|---|---|
| The kernel, of which 5 points zero new pages | 27% |
| Checking signatures, once in each process | 11% |
| Reading results' rows for their fingerprints, most of which are boards' | 7% |
| SHA-256 | 4% |
| The heap of timers | 2% |
| The rest, spread thinly over the verifier, delivery, the allocator and the swarm | 49% |

## How it was measured

The first runs were made one after another, on four cores of a machine at a load of 30 to 200. They were useless: the old swarm cost 61 µs in one run and 99 in another (at 100,000 and 400,000 trades/s), and switching a gain off
seemed to save a third. So two swarms ran **at the same time**, on the same cores and against one relay, with `bench swarm`. Each had two pairs of threads, 12 s of history and 10 s of measurement. Trust the ratios only.

## What each change gains by itself

Each row switches off one change, with 12,000 subscribers in each swarm and 50,000 trades/s. Figures are µs a subscriber-second.

| Change | With it | Without it |
|---|---|---|
| A board's update is verified and fingerprinted once for all at the same place | 34.6, 36.8 | 41.7, 43.7 |
| The memory of 16 subscribers is fetched ahead of their turns, five pointers deep | 33.8, 31.0 | 40.6, 38.3 |
| Up to 512 seats share a socket, each with its own address | 38.5, 32.9 | 41.8, 37.3 |
| Processes share their checked signatures (two processes) | 41.2 | 43.9 |

A map of timers by the millisecond replaced the heap, and was not measured alone.

**Signatures** cost each process up to 0.15 core, however few subscribers it has. With 20,000 files for each process, 500,000 subscribers need 53 processes, since all may open connections at once after a cut.
Allowing fewer files would fail the swarm in just the overloads that it is meant to test. So the cache became a table of SHA-256 digests in shared memory, without a lock.

**Boards** are sent the same bytes only if they began in the same epoch, until their first window has left. Dealt in turn to 53 processes, hardly two would meet, so they are dealt in runs by their time of joining.
The cache lies inside the verifier, around the one function that moves a table. Its key is that function's inputs, and each subscriber still checks the signature, the place and the history.

## All together

| Subscribers in each swarm | Trades/s | New | 6400c78 |
|---|---|---|---|
| 18,000 by datagram | 50,000 | 35.7, 44.6, 31.7 | 59.4, 65.0, 53.6 |
| 12,000 by datagram, with four pairs of threads for the old swarm | 400,000 | 56.2, 64.1, 54.7 | 91.2, 98.8, 90.8 |
| 8,000 by TCP | 50,000 | 69.9, 62.9, 64.0 | 97.9, 89.6, 88.9 |

Alone with their relay and exchange on the four cores, 44,907 of 45,000 were held at 44.5 µs each (50,000 trades/s, one run). That profile is flat: the kernel takes 23%, SHA-256 10%, the allocator 8% and fetching ahead 5%.
At that cost 500,000 take 22 cores, and their relays about 12 more.

With one result in 20 s each, 140,000 were held on the four cores. With 500,000 such subscribers the processes started and every result was checked, but the cores were full and nobody was held.

## What was not kept, and wrong guesses

- **Sharing every query's updates.** Four fifths of all updates are byte for byte another's, but often another *query's*: the same symbol with another window or threshold. Bytes that are true for one threshold can be a lie for
  another, so that comparison would let lies pass. With the same query and place, lists share nothing, and aggregates little while their first windows leave. The gain was estimated from the profile at 2 to 4 µs, for a far larger change
  to the verifier. It was not built. A subscriber that hashes its own updates mostly waits for memory, which fetching ahead shortens for everyone.
- **A longer pause between rounds.** 2 ms in place of 0.5 gave 33.2 and 34.4 µs against 34.8 and 35.4. It would add to every measured wait.
- **Fewer threads by default.** Two pairs for 18,000 took 38.9 and 44.8 µs, and six pairs 46.2 and 55.1. The default stays, since heavy workloads need the threads. Pass `--threads` for light ones.
- **Browsers** took 88 µs in one run of 8,000, of which the kernel had 38%. No function of TLS or WebSocket reached 1%, so they were left alone.

## Two faults that this found

One false datagram could not fail a run. A subscriber treats it as a loss, asks again and tells nobody. Subscribers now count such messages, and a run without a liar fails on the first.
Six honest runs with crashes, freezes, cuts and up to 3% loss counted none. A test changes one bit for one board, after the others have had the true copy. It fails if the cache compares only the proof's length.

In the run of 140,000, only the last second had late results, and they had waited for the swarm. All subscribers left at that moment, so those who are served now stay half a second longer. That run was not repeated.

## WebSocket peers

uWebSockets itself is in neither Debian 12 nor the conda-forge packages that could be reached, so the peer is the copy that Bun embeds. With 4,000 browsers on `--wire`, at 50,000 trades/s, every server delivered all 11,199 results a second.
The relay took 0.29 and 0.31 core, `uws` 0.30 and 0.62, `nats-wss` 0.40 and 0.43, and Valkey by plain TCP 0.15 and 0.18. Other programs ran on the servers' core and were charged to them, so these figures show only that the peers work.

## A second attempt

**The aim of 40 µs is reached only by a small swarm with few threads, and 500,000 were still not run.** 16,000 of the standard mix on two threads took 38.9, 42.8 and 42.6 µs (30,000 trades/s, busy cores).
On a quiet machine of 32 cores, 250,000 took 73 µs and none was held; that run had 54 live threads, full cores and a ramp of only 25 s. On separate machines of three cores, 10,000 each took 76 µs.

In a profile of 15,000, the product's own state machine and verifier take over half. Of the whole, signatures take 12%, which is a fixed cost for each machine, and boards 7%.
Receiving takes 10%, fingerprints 6%, fetching ahead 5% and sending 3.5%. So nothing in the swarm's own code can halve the cost.

| Change | Measured side by side, in µs a subscriber-second |
|---|---|
| A turn reads only the connection that has something, not the standby too, and a short read ends the reading | 3,000 browsers of `audience.toml`: 207, 170 and 206, against 211, 183 and 223 |
| Threads are rounded to the nearest for each process. Rounding up had made 54 of 32 | 16,000 of the standard mix on two threads, as above, against 43.1, 47.2 and 55.6 on four |

I guessed that threads check the same signature at the same moment, now that relays send by cohort. They do not: signatures had 973 samples with one thread and 1,003 with five.

**Large results.** A filtered board of `heavy.toml` was 10 MB and took 260 ms to verify, on a thread with a thousand light subscribers. A subscriber now moves to another thread once it has read 256 KiB without a result, and to a third at 4 MiB.
The size is known before the work is done, where a rule on time spent would let the first board through. Two classes keep first windows of a megabyte from waiting for the boards.
On 32 quiet cores the light groups then waited 56 to 63 ms at p99, and the boards 1,880. An earlier build had 258 to 353 and 5,987, but its relays also took five times the processor, so the gain is not all the swarm's.

**What is left.** 40,000 of `audience.toml` with `--far` kept 8.7 cores busy in the swarm and 4.0 in the line, and the five light groups missed 250 ms by 1 to 27. An epoch's results come together, so the swarm's queue may well be that long.
Taking the queue off the wait would change what "held" means, so the report gives that figure beside the wait, as `unqueued_wait_ms`.

## The check's memory

Machines of 12 GB ran out of memory while checking 655 s of `audience.toml`. By arithmetic, the trades took 10 GB, and a board's 5,000 rows for each of 5,900 windows 4 GB more.
Checking symbol by symbol cannot work, because one fingerprint covers all of a result's symbols. Checking by spans of time would need the past of every 24-hour window in another form.
But the queries are known before the trades are replayed, so a busy symbol's trades are dropped unless some query lists or filters them, and their tallies stay. Boards are worked out a million rows at a time.
With 75 s of trades and 1,000 subscribers, the process peaked at 0.95 GB against 2.06, where both had 0.66 before the check (one run each). It still grows with the length of the run.

## A third attempt, with quotes

On separate machines the subscribers' machines filled first, at 100 µs a subscriber-second. **That was cut by only about a twentieth.** These profiles are of 8,500 far subscribers of the standard mix, on five cores of a busy machine.

| Part | Share |
|---|---|
| Proofs of lanes and their windows, which each subscriber verifies for itself | About 30% |
| Signatures: about 1,500 different ones a second, each checked once | 18% |
| The kernel, half of it for sleeping, waking and new pages | 20% |
| Boards that are not shared, and fingerprints | 13% |
| Delivery, the allocator and the swarm's own loop | The rest |

| Change | Measured |
|---|---|
| A signature that the cache lacks is checked by a table of the key's multiples | The curve's share fell from 17% to 13, 13 and 11% |
| Records get their room at once, and do not double | Not separable from the noise |
| A decimal is hashed by words. **Not kept** | Fingerprints rose from 6% to 11% |
| All three, in turn with the old swarm | 0.502, 0.520 and 0.519 cores, against 0.541, 0.517 and 0.534 |
| A board of thousands of rows leaves the live thread. Packed, it takes 6 to 9 ms and has only 25 kB | See below |

**Late subscribers still share signatures,** so my guess about a swarm that stays full was mostly wrong. 12,000 had one core and used 0.67 of it. For 10 s they were stopped for three fifths of the time, and so fell 2.6 core-seconds behind.
Catching up took about 3.1 more than usual, and the core was full for 6 s. Signatures took 54, 58 and 59 ms a second before, during and after. Only boards doubled their share, since each late one is proven against another head.
So a swarm stays full because it has little room to catch up in: its debt, divided by what it has to spare.

**60,000 far subscribers of `audience.toml` were not run on 32 cores.** On five cores, 9,400 took 1.05 cores in the old swarm and in the new, so moving the boards gained nothing that showed. In proportion, 60,000 fill about two thirds of the machine.
Every such run had a `LIMIT` line for the swarm, although 99.9% of the results were on time. The boards wait about 330 ms at p99 on lossy paths, with or without the swarm's queue. While any group is not held, a second with a few late results is enough for that line.

**The check** of a long run kept a whole cluster waiting for 3 minutes. Each list tallied its symbols' runs again, and each run was a cache miss. These are core-seconds for 300 s of trades and 5 million results of 3,750 subscribers, in one run each.

| Oracle | Replaying the trades | Checking | Peak memory, GB |
|---|---|---|---|
| Before | 35 | 134 | 2.55 |
| A short loop reads the runs ahead | 26 | 79 | 2.56 |
| A symbol that 16 queries have named keeps its tallies | 28 | 62 | 2.91 |
| Both | 30 | 46 | 2.90 |
