# Simulating both ends of delivery

**The problem.** The released layer's two ends had never met outside the wall clock. Subscribers were tested against a stand-in relay on a network
without queues, so [each collapse](pings.md) was found on real machines and patched there.

| Option | Verdict |
|---|---|
| Real processes on a shaped line | Needed as the judge, and [used](trouble-table.md). But a case takes a minute and ten quiet cores, no run repeats, and no line has three continents |
| A model of the rules alone | It chose the first rules. It cannot find a fault in the code |
| A simulated runtime under sockets and threads | Not built. The hard part is the model of links and processors, which it does not bring |
| **Both ends as state machines, driven by one seeded loop** | Chosen. 1,800 subscribers on 60 relays go through a cut in about 5 s of one core |

## What it models

The subscriber, the relay's machine, the prover, the forest and the liar are the production code. Every result is compared with the oracle.

| Part | Model |
|---|---|
| Paths | Far: 41 ms and 0.5% loss each way. Mixed: 5 to 250 ms on three continents, a third wireless with a long tail of jitter, and loss in bursts |
| Bottlenecks | Packets or bytes, behind 13, 100 or 300 ms of queue, for each relay or for all; a policer; the processor; a link in front of some subscribers |
| TCP | CUBIC, selective acknowledgements, a tail probe, timeouts that double, and competing downloads |
| Processor | A fixed price for each packet, lease and proof. Socket buffers overflow, and machines stall |
| Subscribers' lines | Cuts each way, a NAT, a small MTU, no UDP, replays and forgeries |

It leaves out TLS, the feed's network, the cost of rebuilding outside [one case](false-alarms.md), subscribers' own processors, and **a relay's threads**: a simulated relay has one rate and one door, and a real one has up to four.
Its capacity is the demand divided by the load, and is not measured.

## Were the released layer's failures reproduced?

In kind, and only with half of the code. The released relay needs sockets, so f6eb761 runs the released subscriber against a stand-in with no admission or pacing.
Nothing recorded its output then. This is one later run of its `table` example:

| Real failure | By datagram | By stream | Reproduced? |
|---|---|---|---|
| A cut of 5 s, near: 13 to 17 s; by stream 10 to 11 | 2.7 s | 18.6 s | By stream only |
| The same, far: 29 s; by stream 37 | Over 60 s | 2.0 s on three relays, over 60 s on sixty | Yes, and worse |
| 59 of 60 frozen: 58% still searching after 45 s | 63% | 63% | Yes, closely |
| A pause of 3 s: a longest wait of 9 s | Over 60 s to recover | 5.6 s | Worse |
| Hiccups: thousands of stale results | Over 60 s | Over 60 s | Worse |
| A narrow link: 20 to 25 s more | Over 60 s | 3.1 s; far 11.2 s | Worse by datagram |
| Processor; short queue: nobody held | 1%; 1% | 3%; 5% | It proves nothing: the released relay had cured both by admission, which the stand-in lacks |
| Collapses with 2 million | | | [Later](false-alarms.md) |

## Against real runs

It was never fitted to real runs. Here it is beside them afterwards, far, at 31aaeb5 and with one seed. The [real runs](trouble-table.md) shared five cores, and some are of earlier commits.

| Case | Simulated | Real |
|---|---|---|
| One relay alive of 60: p99 without service | 19 s; by stream 52 s | 18 s at best; by stream 53 s |
| 4,000 on 60 relays: undisturbed wait p99 | 100 ms | 124 ms |
| A cut of 5 s | 1.9 s; by stream 3.0 s | 1.8 s; by stream 3.9 and 6.1 s |
| The link at a third | 3.4 s; by stream 5.6 s | 4.5 s; by stream 16.9 s |
| A halt of 20 s | 3.6 s | 2.6 s on 4 relays. Over 17 s on 60, which rebuilt on the same cores |
| A relay falls silent: longest wait p99 | 340 ms | 782 ms |
| Twice a link's capacity within 2 s, on 4 relays: served on time | 101%; by stream 99% | 58 to 89%; by stream 2 to 73% |

So it predicts searches well, and is too kind wherever a processor or a link is short. With one thread a relay, the real overload by stream was still only a quarter on time, so threads are not the whole cause. I did not find the rest.

## What it found

The fixes that followed its first tests include a search that repairs starved (f560256), a train asked for again while it was still coming (485611b), late relays
that misled a search (d6dbf73), and a race's winner taken to be far away (331dc6d). Later it showed a search that dismissed the honest relay 23 ms before its answer, because a late one had answered first,
and a door that 2% of steady loss kept shut for good (e765273).

## What it missed

- **Machines that stall.** On virtual machines the first rate took a host's pauses and one saturated machine of subscribers for a full link. No simulated machine had stalled briefly or been shared.
  The cases in `shaky.rs` were written afterwards.
- **Overload on a link,** as above.
- **Its own tests were off.** The crowds' cases were left out of `cargo test` while rules were tuned, and 13 of 39 were red when they next ran.

## What is not met

`crates/sim/tests/crowds/known-misses.txt` lists each run that misses a limit. A listed run must still keep every promise, and the test fails if it passes, goes past its [ceiling](bugs/known-misses-hid-failures.md) or fails in another way.
Only seed 0 is listed, and each run meets one kind of bottleneck, so other seeds show further misses. Three limits are looser on the mixed network than on the far one: a failover, the undisturbed wait, and finding one honest relay (45 s).
Most cases of overload, the stalling machines and a few others list 1 to 6 relays, and not 60.

Seeds 7, 21, 22, 31 and 32 were run on 0.2.0 and during the last fixes of 0.3.0, and 33 only then. No run broke a promise of the results. Each seed fails 7 to 11 of 62 tests, against 3 to 8 of 0.2.0's 59, whose limits on searches and failovers were looser.
Nearly all only miss a speed. These ended unrecovered, and were run for longer:

| Run | Verdict |
|---|---|
| Relays that hold nonces, mixed, by stream, seed 32. Also on 0.2.0 | [A bug](bugs/held-nonces-keep-subscribers-stale.md), now fixed |
| A tenth behind a narrow link, far, by stream, seed 32. Also on 0.2.0 | 1 to 2% stay late, as many as in a twin with no trouble. Their link's short queue does that |
| The subscribers' machine stalls while a crowd joins, mixed, by stream, seed 31 | The stall passed for loss and cut the rate, so 237 of 3,000 were refused. The last got in after 59 s. It is the known issue of [joiners after loss](bugs/refusals-after-trouble.md) |

Twice a link's capacity in packets, by datagram, misses its limit of 10% late on about half of 15 further seeds, as 0.2.0 does. The means are 10% late in both, and 76% held against 78%.

The budget of 4 packets a second, and a joiner's patience, also cost something that the released layer had. All are simulated:

| Case | Released | Now |
|---|---|---|
| A displaced subscriber passes 117 full relays | 1.2 s | Under 30 s; by stream under 2 minutes |
| Joiners find the one relay with room among 120 | 2 minutes | Under 3 minutes for the last of 40; by stream under 5.5 |
| Packets in the first 20 s of a halt | Under 12 | Up to 88 |
| Two damaged datagrams with good checksums | Count as losses | May be taken for a lie |

## A new field was a new seed

Liars choose their lies by a hash of each query's plan. When publishers' progress gave `Plan` a field, `the_displaced_soon_get_past_slow_liars` missed on seed 0, with 559 ms for a limit of 550.
On 20 seeds the old lies gave 430 to 538 ms with a median of 470, and the new ones 415 to 559 with a median of 473. So delivery had not changed, and it misses that limit about once in 40 runs.

I could list the miss, or give the test its old lies back. I did the second: a plan without an interval hashes as before. The miss remains possible, and a sweep that judged distributions would need neither.
