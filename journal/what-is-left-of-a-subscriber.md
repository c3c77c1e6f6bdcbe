# What is left of a subscriber's cost

**Problem.** [Quotes](a-third-of-the-bytes.md) cut the bytes to a half or a third, and left a relay's processor time nearly as it was. The aims were two thirds of 0.5.0's time, and 2,300 bytes a second for `weekday.toml`.
**The bytes are missed, and so is the time in the smaller runs below.** The relay's own work for a subscriber fell by about a third, but most of what is left is the kernel's.

## Where the time goes

`weekday.toml --wire --browsers --rate 150000` with 5,000 subscribers and its burst, on two cores of a machine that was full of other work. The figures are ms a second in samples of `perf`, for three rounds in turn.
Other programs filled the cores' idle time, so waking is left out, and the host's speed moved all columns together. The sending calls do the same work in every build but the first, and so show that drift. Results were not checked in these runs.

| Build | Feed and disk | Boards and first windows | Live threads' own code | Their system calls | Receiving | All, with timers |
|---|---|---|---|---|---|---|
| 0.5.0 | 284, 276, 271 | 121, 112, 118 | 171, 156, 185 | 96, 88, 89 | 303, 269, 252 | 992, 921, 933 |
| 1747ba24 | 282, 294, 291 | 120, 118, 102 | 215, 175, 158 | 77, 78, 73 | 266, 252, 224 | 979, 936, 864 |
| With the changes below | 279, 287, 266 | 55, 64, 55 | 123, 154, 147 | 72, 86, 76 | 230, 252, 231 | 780, 865, 793 |
| And with b4c27f43's deriving | 279, 268, 280 | 63, 52, 63 | 177, 118, 159 | 86, 74, 85 | 288, 227, 259 | 913, 757, 868 |

The last row shows no gain from deriving, which these noisy runs cannot resolve. By datagram, 12,000 of `audience.toml` at 100,000 trades a second took 523 and 532 with 0.5.0, and 474 and 415 with the last of those builds.

## Each change

| Change | Its own gain |
|---|---|
| [Open each held span once](shared-openings.md) | Leaving edges fell from 38 to 17 ms a second, though the second profile had more trades and the burst |
| Keep a board's tiles once they are read, and pack them straight from their bars | 25 top tens fell from 101 to 55 ms a second. They had been read, written, parsed and packed for each of a step's 50 phases |
| Paths without unpredictable branches; fetching only the pieces that are lacking; no name or hash for an alert near its price | Measured only together: a frame of two lists fell from 30 to 22 µs, in one pair of runs whose workloads differed in the burst |
| Reuse the newest table's digests; fetch an alert's old leaf ahead | Not measured apart. The hashing had been 3.6 ms a second |

**A wrong guess** was that a path's turns cost most of its 23 ns a node. Without those branches, a third of the walk is still the first read of each node, which another core has just written.
The rest of the profile is flat, and waits for memory: no function has a tenth of the proving.

## The limit

With these changes, the feed, the system calls, receiving and timers take 610 ms, and all of 0.5.0 takes 950. A relay that proved and encrypted for nothing would thus take 0.65 of 0.5.0's time here, so two thirds is the roofline itself, unless the feed gets cheaper.
Only fewer sends lower it. Alerts are a third of all sends, and a third epoch in their packets would pass the 250 ms that a result may wait.

**Receiving costs more on idle cores.** 12,000 browsers of `audience.toml` took 32 to 35 µs a second each on one core, beside the feed. The runs of 18,000 on four cores imply about 53. Those differ in the market's rate too.

## Deferred interrupts on one core

`audience.toml` without its burst, with 12,000 browsers and 50,000 trades a second, on a core that the relay half filled and other programs filled up. Three rounds in turn.

| | ms a second | Of that, receiving | Wait p99, ms | Held |
|---|---|---|---|---|
| An interrupt for each packet | 476, 519, 486 | 157, 173, 167 | 139, 148, 139 | All, three times |
| `--coalesce` | 548, 604, 548 | 135, 175, 147 | 143, 352, 158 | All, 120 and all |

**On one busy core, deferring cost 13 to 16% more.** Acknowledgements already share interrupts there, and the polling thread's switches seem to slow the relay's own code. [The earlier gain](browser-cost.md#coalescing-interrupts) was on three cores that were often idle.
The waits of seconds that earlier trials had met came back here too, with and without deferring, whenever 1,000 browsers a second joined. They ended with a longer ramp. So the core was never tried full of live updates alone.

## Bytes

The format did not get shorter. By estimate, siblings are 1,150 of `weekday.toml`'s 2,830 bytes a second, and a list's are close to the entropy of its choice of symbols. Leaving edges and top tens are 480 together, so 2,300 is out of reach even if both were free.

| Idea | Estimated saving, B a second | Why it was not built |
|---|---|---|
| A second salted tree, whose leaves hold a second's moves of eight lanes | 250, and one packet for a list of last prices | It serves one step and few columns, and adds to every epoch's path to its head |
| Trades under quotes, for alerts that have fired | 220 | Quotes would wait for the history's digests, which they are derived beside |

## A long catch-up on a slow line

A page with a list of 20 symbols took three to four times 0.5.0's bytes after five minutes offline, and I expected the prover to be at fault. It is not: 30 s behind, that list takes 76.6 kB with quotes and 76.5 without.
A trace shows the subscriber's search opening two more connections while the first one's frame is still arriving. Each is sent the whole catch-up, and they share the line.

Both releases do so. After a cut of 50 s, on a line of 0.4 Mbit/s and 150 ms, one browser was on time again after 7.6, 7.5, 9.1, 4.8 and 2.6 s, and with 0.5.0 after 3.8, 3.5, 14.1, 7.1 and 5.9 s.
It is not fixed. A candidate's unfinished frame should hold the search back, as the piece of a first window from home does.
