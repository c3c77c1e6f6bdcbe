# What a subscriber costs a relay

**Problem.** A verified result was to cost 0.3 of what Valkey spends on a bare one with raw frames, 0.6 on sockets and 0.9 by TCP. After four rounds of work it costs 0.40 to 0.44, 0.56 to 0.63 and 1.18 to 1.30. **Raw frames and TCP miss that, and sockets met it in two runs of three.**

## How it is measured

`tickproof bench workloads/kestrel.toml --wire --server-cores 4 --relays 1 --duration 13s --subscribers N`, on an otherwise idle 32-core EPYC virtual machine, with two
to four runs side by side on separate cores. [The wire](benchmark-lines.md) charges a server all the busy time of its cores. The runs end before the workload's burst, and nearly every
subscriber is still in its first window. [A longer run](#a-longer-run) is no cheaper.

`--against datagrams,frames` replays the bare results through one loop that only sends, which is the floor. Valkey gets the bare results too.

This kernel runs a hook on each datagram that a socket sends, about a tenth of the live thread's time. The floor pays it too.

## The limit

Microseconds for a subscriber of the standard mix in a second, which is 2.8 updates in 3.5 packets. Valkey takes 34.

| | Bare sending | With 0.7 a proof | Target | Measured |
|---|---|---|---|---|
| Raw frames | 5.6, at 1.6 a frame | 7.6 | 10 | 16 to 18 |
| Sockets | 13, from the bare loop below | 15 | 21 | 27 to 33 |
| TCP | About 40: the kernel's share of the relay's own | 42 | 31 | 52 to 55 |

So by TCP this rig's kernel alone passes the target. Much of that is taking an interrupt for each acknowledgement, where a card would gather them. Valkey makes as many writes for less.
I suspect that its audience, which verifies nothing, acknowledges in bursts that share an interrupt. [A later trial](fetching-ahead.md#tcp) counted the interrupts, and did not bear that cause out.

## The fourth measurement

With [less in memory](relay-memory.md), the changes below, and bodies that the feed sends in columns. Three rounds on a quiet machine, two or three runs side by side. All were held.

| Server | 2,000 subscribers | 18,000 | The difference, over Valkey's | Wait p99 in the worst class, ms |
|---|---|---|---|---|
| Raw frames | 0.214, 0.211, 0.218 | 0.466, 0.491, 0.488 | 0.40, 0.44, 0.44 | 56, 57, 55 |
| Sockets | 0.237, 0.232, 0.227 | 0.608, 0.589, 0.612 | 0.59, 0.56, 0.63 | 55, 55, 54 |
| TCP | 0.273, 0.285, 0.267 | 1.058, 1.040, 1.066 | 1.25, 1.18, 1.30 | 70, 65, 66 |
| Valkey | 0.091, 0.078, 0.081 | 0.720, 0.718, 0.696 | | |
| `desks.toml`, 20,000 | | 1.353, 1.307, 1.378 | | 106, 92, 95 |
| 100,000 on sockets, one run | | 2.44 | | 146 |

So a core serves 14,500 to 15,300 of `desks.toml`, and 40,900 of the 100,000. Raw frames were not run at 100,000. The third measurement's build did not run beside these, and these figures are
close to the quietest of those, so **little of the difference is a measured gain.**

| µs for an added subscriber in a second | Kernel, in the process | Interrupts and waking | The relay's own code | Target, with Valkey at 38 to 40 |
|---|---|---|---|---|
| Raw frames | 5.4–5.6 | 2.2–3.4 | 8.2–8.9 | 12 |
| Sockets | 14.6–16.3 | 1.1–1.9 | 5.8–6.4 | 24 |
| TCP | 31.9–32.9 | 7.4–8.4 | 7.8–8.7 | 35 |

Raw frames would need the relay's own code at 3 to 4 µs. Its profile is flat, and mostly waits for memory: no line has 3% of it. By TCP the target is passed with no code at all.

**TCP's excess is acknowledgements that find a core idle.** In one profile of 5,000 subscribers on a busy machine, the relay's live threads had 7,407 samples and Valkey's thread 7,464. Interrupts on idle cores
had 7,711 and 2,609. TCP acknowledges as it is read, and I take it that a swarm which verifies reads long after the sender has stopped. `io_uring` could spare the lookup of the file and the call's entry, about 5% of a live thread, and was not built.

### Against the release

On loopback with 18,000 subscribers, side by side, each build with its own harness.

| Build | Cores | Live threads | Feed and rebuilding | MiB |
|---|---|---|---|---|
| a221f76 | 0.555, 0.581, 0.555 | 0.497, 0.535, 0.498 | 0.050, 0.054, 0.049 | 704, 709, 702 |
| Now | 0.619, 0.698, 0.662 | 0.488, 0.555, 0.526 | 0.130, 0.145, 0.141 | 1,039, 1,046, 1,017 |

**The relay still takes 12 to 20% more CPU than the released one, and 45 to 48% more memory.** Serving costs about the same. The excess is following the feed, whatever the crowd: format 2's ladders, and restoring bodies from columns.
[The memory](relay-memory.md#what-is-left) includes up to 160 MiB that is kept ready for a burst.

### Its changes' own gains

Builds of [the replay](relay-memory.md#the-changes) ran side by side on a busy machine, twice. Each row is against the one above.

| Change | Standard mix | `desks.toml` | Outcome |
|---|---|---|---|
| Find a page's low lanes by number, and not by hash (57792ae) | −5%, −2% | −2%, −4% | Kept |
| Hash what closes a page's trades once (f46b6f2) | +5%, 0% | −3%, −6% | Kept |
| Fetch leases two batches ahead, and their queries one | +9%, −1% | +2%, +7% | Not committed |

Fat LTO with one codegen unit gave +11% and 0% in one such run, and thin LTO with one unit +5% and +2%. Code that waits for memory gains nothing from it, so it was not tried on a whole relay.
Threads that share the cache's lock spend about 1% of their own code's time on it, so they were given no caches of their own.

## The third measurement

With [fetching ahead](fetching-ahead.md), an early form of [the new door](stalls-are-no-load.md), and some changes to the subscriber that were [later taken back](after-a-cut.md). Large runs had 15 cores or more, since
relays refused a starved swarm. All were held. The host withheld 180, 74 and 5 CPU-seconds in the three rounds. No older build ran beside these, so the difference from the second measurement is not a measured gain.

| Server | 2,000 subscribers | 18,000 | The difference, over Valkey's | Wait p99 in the worst class, ms |
|---|---|---|---|---|
| Raw frames | 0.209, 0.216, 0.203 | 0.479, 0.539, 0.475 | 0.38, 0.57, 0.46 | 56, 63, 65 |
| Sockets | 0.225, 0.228, 0.225 | 0.822, 0.629, 0.602 | 0.84, 0.71, 0.64 | 77, 57, 56 |
| TCP | 0.258, 0.268, 0.265 | 1.007, 1.085, 1.017 | 1.05, 1.44, 1.27 | 69, 72, 66 |
| Valkey | 0.073, 0.087, 0.086 | 0.784, 0.655, 0.678 | | |
| `desks.toml`, 20,000 | | 1.78, 1.44, 1.41 | | 122, 111, 119 |

The first of these had a dear Valkey, which flatters its ratios for raw frames and TCP.

### Against the older builds

`bench kestrel.toml --subscribers 18000 --relays 1 --duration 13s` on loopback, three times in turn on a quiet machine, each build with its own harness. All were held and checked.

| Build | Cores | MiB | Bytes a subscriber-second | Wait p99, ms |
|---|---|---|---|---|
| `baseline` | 0.978, 0.891, 0.911 | 547–557 | 3,410 | 58–68 |
| a221f76 | 0.541, 0.536, 0.564 | 704–714 | 3,000 | 45–46 |
| 85912b6 | 0.638, 0.667, 0.702 | 1,416–1,440 | 1,710 | 48–52 |

**The relay takes 18 to 24% more CPU than the released one, and twice the memory,** for 43% fewer bytes. It was to cost no more. The kernel's share is about the same, so the excess is the relay's own code.
[A part](benchmark-swarm.md#the-server-was-paying-to-wake-its-readers) of the fall from `baseline` is the harness.

## The second measurement: f897395 against 9d94ffa

Three rounds in turn, with `--exchange 1` and three or four runs side by side. The newer build also has shorter proofs. Figures are cores, one for each round.

| Server | Build | 2,000 subscribers | 18,000 | The difference, over Valkey's | The same in live threads alone, µs a subscriber-second | Wait p99 in the worst class at 18,000, ms |
|---|---|---|---|---|---|---|
| Raw frames | Old | 0.255, 0.242, 0.230 | 0.588, 0.558, 0.556 | 0.59, 0.59, 0.59 | 16.7, 16.3, 15.9 | 86, 83, 82 |
| | New | 0.245, 0.235, 0.270 | 0.515, 0.527, 0.521 | 0.48, 0.54, 0.46 | 14.1, 13.5, 14.1 | 77, 77, 78 |
| Sockets | Old | 0.260, 0.255, 0.242 | 0.705, 0.719, 0.712 | 0.78, 0.87, 0.86 | 25.7, 25.7, 24.9 | 91, 107, 98 |
| | New | 0.356, 0.361, 0.335 † | 0.698, 0.689, 0.775 | 0.75, 0.80, 0.95 | 23.1, 24.2, 26.5 | 86, 90, 87 |
| TCP | Old | 0.307, 0.321, 0.299 | 1.218, 1.210, 1.161 † | 1.61, 1.66, 1.57 | 41.3, 40.2, 40.7 | 94, 97, 93 |
| | New | 0.291, 0.307, 0.295 | 1.118, 1.155, 1.177 † | 1.46, 1.58, 1.61 | 36.5, 39.4, 39.3 | 90, 149, 84 |
| Valkey | | 0.098, 0.088, 0.086 | 0.665, 0.624, 0.635 | | | |

† I gave these servers the machine's last core, which has about 0.1 core of other work, presumably a device's interrupts. On sockets that would flatter the ratio (0.60, 0.61, 0.80), so it is
worked out from the process's own time at 2,000 (0.231, 0.225, 0.211) plus what the old build took outside its process (0.04). The ratios of TCP are left as measured, and may be 0.17 too high.

Valkey was cheaper than in the first measurement, so the same old code has a worse ratio here. All were held but 5 and 16 in two old runs, and 51 and 105 in two new ones on sockets.

| The new build | Cores | Subscribers a core | Aim | Wait p99, ms |
|---|---|---|---|---|
| 100,000 with raw frames, one run | 1.78 | 56,200 | 100,000 | 116 |
| 100,000 on sockets, one run | 2.75 | 36,400 | 50,000 | 113 |
| `desks.toml`, 20,000 | 1.51, 1.54, 1.60 | 13,300, 13,000, 12,500 | 15,000 | 94, 96, 113 |

### Each change's own gain

`cargo run --release --example proofs -- serve workloads/kestrel.toml` times the live threads' code without sockets. The machine has no counters of instructions, and two copies side by side differed by 15%.
So a trial build switched each change for two of the four machines, drawn anew in each epoch. With nothing switched the halves differ by 4%, nearly all in the filtered aggregates, so the gains leave that class out.

| Change | µs a subscriber-second, of about 9 | Outcome |
|---|---|---|
| Encode each busy lane's step once an epoch, on the thread that has just rebuilt it | −1.0 | Kept |
| Make the whole bundle of a one-lane step from those bytes and a prepared anchor | −0.4 | Kept |
| Preparing both | 5 ms a second, whatever the crowd: +0.3 at 18,000 | |
| Sweep those tables into each thread's cache, by hints or by loads | Within the noise | Not committed |
| Prefetch one lease in each turn, and not 16 at a time | Within the noise | Not committed |
| Write frames' headers by hand, and keep IPv4's hops in a small table | Not measured apart. They were 9% of a live thread with raw frames | Kept |

Of the 7.5 µs left, filtered aggregates take 2.3 though they are 7% of subscribers: their leaving edge reads pages from disk and hashes their ladders. Lists of symbols take 1.3, and the price alerts 1.1 for more than half of all updates.
Sharing could not do more, because a window's start is each subscriber's own, and because sending is most of the rest.

Not tried: `io_uring`, connected sockets, fewer threads at low load, and waking less often for renewals and echoes.

### A longer run

6,000 subscribers with raw frames for six minutes, once, on one core of a busy machine, where 5,280 were held. By the last minute all first windows have passed, and four or five subscribers join each second.

| | Bytes a second each | Packets | Live thread, cores | First windows |
|---|---|---|---|---|
| First 20 s | 1,690 | 3.5 | 0.10 to 0.11 | 0.002 |
| Last minute | 1,370 | 3.4 | 0.10 to 0.12 | 0.009 |

So the short runs overstate the bytes, but not the CPU.

## The first measurement

Three rounds, with the old builds and the new one alternating. a221f76's relay ran under the new benchmark (7cf2ea5). Figures are cores, one for each round.

| Server | 2,000 subscribers | 18,000 | The difference, over Valkey's | Wait p99 in the worst class at 18,000, ms |
|---|---|---|---|---|
| Raw frames | 0.266, 0.266, 0.248 | 0.565, 0.517, 0.575 | 0.45, 0.47, 0.56 | 88, 88, 82 |
| Sockets | 0.264, 0.263, 0.265 | 0.707, 0.662, 0.703 | 0.67, 0.75, 0.75 | 88, 81, 73 |
| TCP | 0.310, 0.307, 0.289 | 1.112, 1.072, 1.119 | 1.21, 1.44, 1.42 | 97, 81, 92 |
| WebSocket inside TLS | Not all held | 1.273, 1.224, 1.283 | | 100, 92, 99 |
| a221f76, sockets | 0.132, 0.143, 0.130 | 0.642, 0.606, 0.574 | 0.77, 0.87, 0.76 | 56, 53, 49 |
| Valkey | 0.077, 0.096, 0.082 | 0.742, 0.628, 0.665 | | |
| A bare loop of datagrams | 0.044, 0.028, 0.031 | 0.247, 0.225, 0.259 | 0.31, 0.37, 0.39 | |

The runs of 2,000 had late heads (p99 75 to 203 ms) and so waits past 100 ms. The three by WebSocket held 1,500, 0 and 0.

| On loopback, 18,000 | Cores |
|---|---|
| `baseline` | 0.781, 0.786, 0.817 |
| a221f76 | 0.555, 0.557, 0.579 |
| Now | 0.742, 0.686, 0.805 (17,663 held in the last) |

| Case | Cores | Subscribers a core | Aim | Wait p99, ms |
|---|---|---|---|---|
| 100,000 with raw frames, one run | 2.00 | 49,900 | 100,000 | 106 |
| 100,000 on sockets, one run | 2.78 | 36,000 | 50,000 | 139 |
| `desks.toml`, 20,000 | 1.76, 1.52, 1.47 | 11,300 (19,844 held), 13,200, 13,600 | 15,000 | 213, 160, 162 |

### Where the time went

Shares of a live thread with raw frames, from a profile on a busy machine.

| Part | Share |
|---|---|
| Proving: the entering edge 18, the leaving edge 12, paths 6, boards 3 | 42% |
| The kernel, for frames and for the trains that take the socket | 23% |
| Building frames and finding their hops | 11% |
| Reading requests, and waking | 10% |
| The order of turns, and the rest | 14% |

On sockets, with `desks.toml`, the kernel's sending is 40% and proving 44%. By TCP the kernel is 70%. No function of ours has more than 8%.

### Its changes' own gains

Two runs differ by more than any of these changes. So a trial build turned each on or off at random for every epoch, and the live threads' time for each
bundle was fitted to those choices over 30 s. Switches that did nothing showed up to 2%, which is the noise.

| Change | Standard mix | Elsewhere | Outcome |
|---|---|---|---|
| Hand the kernel a whole turn's datagrams, not 24 KiB at a time | −4.2% raw | −1.7% desks | Kept |
| Make a turn's small TCP writes together | −3.6% by TCP † | | Kept |
| Remember the paths to tables for an epoch | −1.7% | −9% boards alone † | Kept |
| Prove equal queries over the whole market once an epoch | +0.1% | −15% boards alone † | Kept. Their bytes are equal only once the first window has passed |
| Sweep a new epoch's busiest lanes into the cache | +0.5% | +0.3% desks | Removed |
| Prefetch the lanes of the next 16 subscribers | −0.7% | −1.4% desks | Removed |
| Read a batch's hops ahead | −0.7% | | Removed |
| Serve similar queries and lanes one after another | −0.3% † | +0.5% by TCP † | Not committed |
| Turns of 256 packets, not 128 | +0.7% † | −1.3% by TCP † | Not committed |

† On a busy machine. The three that were removed are in dcbe18f.

One thread in place of four took 8% less on sockets and 10% less with raw frames, in one pair of runs each, but 18,000 subscribers then waited over 100 ms at p99.
[Raw frames](raw-frames.md), [handshakes](tls-handshakes.md) and [the cache of history](history-cache.md) have their own entries. Letting requests share a wake-up (b5a3b9f) and building
frames in the ring (5544188) have no recorded gain.

## Wrong guesses

- **Cache misses.** In the profile, the first load of each lane stood out, and I built three ways to fetch ahead. The profile came from a machine whose caches other work was
  emptying. On an idle one they gained nothing.
- **That raw frames made a relay refuse subscribers.** In the first run they seemed to. It did not recur with the default time for joining and a steadier rule for the rate.
- **That the rewrite was cheaper.** Its first measurement took 0.86 core for 18,000 subscribers against a221f76's 0.65. It sent two fifths fewer bytes, but a small
  datagram costs nearly as much as a large one, and format 2's ladders had made rebuilding four times as dear.

## Memory

A subscriber by datagram takes 1.5 KB of heap on a mix like the standard one, which a test holds under 2 KB. The process grows by more, because subscribers fill what they
share: [the cache of history](history-cache.md), and 16 MiB a thread of recent trains. From 2,000 to 42,000 subscribers on a slow market, its peak grew by 11 KB for each.

## The burst

`wide-burst.toml` has 1.2 million trades/s in 10,000 symbols. Over three runs, p50 and p99 in ms after the epoch's end:

| Committed | Built | Agreed | Offered | Received | Rebuilt |
|---|---|---|---|---|---|
| 3, 7–8 | 20–22, 40–43 | 23–24, 44–46 | 26–28, 47–50 | 40–43, 63–64 | 49–52, 91–93 |

The aim of 60 ms at p99 is missed. The epoch is built twice in a row, at the exchange and at the relay, and [page ends](rebuild-cost.md) set the tail. Sending a committed body while
the exchange still builds it lets the two overlap, and [was built later](body-ahead.md).
