# Getting the feed to 120 relays

Replaced by [direct feeds with an erasure code](feed-far.md).

**Problem.** The feed is about 3 MB/s, and three times that in a burst. Sent to 120 relays it is a gigabit from
each of three exchange nodes before any burst, and it grows with every relay. Relays can pass it on, since it is
signed, but a relay that others depend on can withhold it, and there is no coordinator.

## Options

| | Built | Why or why not |
|---|---|---|
| Direct: every relay is pushed to by the exchange | Yes. It remains as a setting: `feed_slots` at least the number of relays | The least delay, and cost grows with relays |
| A tree fixed by the order of the relay list | No | A dead or lying relay near the top stays there until the operator acts, and an unlisted relay has no place |
| Slots, with heads on every link and pulls when a push is late | Yes, and chosen | Below |

Each relay hears every signed head from the exchange, so it knows what it is owed without trusting any relay or
its own clock. One mechanism, *somebody announced it and my parent has not delivered*, then covers a parent that is
dead, frozen, lying or just 400 ms slow, and stays quiet during an election. It also makes loops harmless: a loop
brings no epoch, so its members pull and leave.

## Measurements

`cargo bench -p tickproof-feed --bench distribution -- --relays N [--direct]` at 028c77b. Three feed servers and all
relays in one process over loopback, on 32 shared AMD EPYC cores with a load average of 33 to 42 from other work.
The feed is 40,000 trades/s in 20 symbols, a tenth of the target, since every relay rebuilds on the one machine;
egress is therefore given in copies of the feed. Each relay offers a nonce every 10 ms. Single runs of 3 s a phase.
Delay is from handing an epoch to the servers until a relay has rebuilt it. CPU is the three servers' threads.

| | Copies | Small frames | CPU, cores | Nonce roots/s | Delay p50, p99, max (ms) | Max when a relay dies | When an exchange node dies |
|---|---|---|---|---|---|---|---|
| 10 relays (all direct) | 10.2 | 0.71 MB/s | 0.063 | 948 | 1.9, 9.4, 10 | 11 | 3 |
| 120, direct | 118.5 | 8.56 MB/s | 0.393 | 9,761 | 11.5, 23, 29 | 22 | 35 |
| 120, tree | 12.0 | 1.60 MB/s | 0.159 | 1,086 | 10.7, 30, 44 | 34 | 30 |
| 240, tree | 12.1 | 2.49 MB/s | 0.264 | 1,121 | 17.0, 61, 143 | 88 | 45 |

At the full 400,000 trades/s in 1,000 symbols, with 30 relays (647a8b6), the tree took 12.0 copies and 0.112 core with a
delay of 14, 42 and 72 ms, and direct feeds 30.0 copies and 0.203 core with 17, 69 and 78 ms. One phase of that direct run
had a 405 ms maximum, which was not explained.

The 120 arranged themselves as 12 and 108 within the first 3 s. Loopback has no bandwidth limit or distance, so
these delays are mostly 120 relays waking at once, and understate what a hop costs on a network.

Copies and nonce load are flat. **CPU is not:** each relay adds about 0.0009 core over the three nodes, for 30 heads a
second. Linking deep relays to one exchange node only would cut that to a third. It was not built, because such a
relay could not tell that its one node was slow if its peers lied too.

With the 12 relays that hold the exchange's slots all withholding at once, while claiming the best place and a free
slot (`--liars 12`):

| | Copies | Delay p50, p99, max (ms) | Nonce max (ms) |
|---|---|---|---|
| Before | 12.1 | 9, 31, 39 | 148 |
| First 3 s | 53.8 | 51, 119, 174 | 395 |
| Next 3 s | 14.0 | 12, 60, 72 | 231 |
| The 3 s after | 19.4 | 11, 62, 97 | 210 |

Egress is flat only while listed relays are honest. To the exchange, a starved relay and one that pretends look
the same, so it must serve both or risk cutting off the first. It serves both, each within an allowance of its own.

## One relay

A `tickproof relay` process with no subscribers, fed by a three-node exchange on the same busy machine, in single runs of 20 s:

| Trades/s | Rebuilding | Feed thread | Writing history | Whole process, cores |
|---|---|---|---|---|
| 400,000 | 0.038 | 0.011 | 0.005 | 0.059 |
| 1,200,000 | 0.045 | 0.022 | 0.014 | 0.086 |

A new relay beside it was ready 0.19 s after starting. Listed, it had 263 MB of history after 0.97 s. Unlisted, it had 131 MB
after 1.87 s. Both are the allowance's rate, so five minutes of history should take about 4 s and 15 s.

## The collapse

Pulling when late has an obvious danger: if the exchange's line is what makes epochs late, everyone pulls and
keeps it full. To see whether that was real, the benchmark got a shared 8 MB/s line in front of each node, about
three times what its slots need, which it then blocks for half a second (`--relays 120 --line 8000000`).

| Version | Copies asked for, 6 to 9 s after the block | Delay p50, p99 (ms) |
|---|---|---|
| Fixed waits (45b2279) | 477.4 | 1,655, 3,240 |
| Wait longer, by twice the time that the exchange last took (acb092c) | 113.9 | 298, 512 |
| Also start pulls at one epoch, doubling when on time (0c38815) | 12.0 | 23, 50 |
| Also double the wait at each late answer (4dd1436, measured at 028c77b) | 12.0 | 20, 36 |

The guess that waiting longer would do was wrong, and that version was congested from the moment the relays
joined. A trace of its pulls showed why: when the wait ran out, a relay asked for its whole backlog, often 10 to 30
epochs, timed out, and asked the other two nodes for the same. Waiting had made the requests rarer and no smaller.

The third version passed the benchmark and failed about half the runs of the small test of the same thing, with 16 relays and room for five
copies a node. A relay times its own pull on whichever node is quicker, and its parent's copy was coming through the
slower one, so twice that time was still too short. Doubling at each late answer does not depend on estimating it right.

A cap on all pulls at the exchange would also have ended the collapse. It was rejected because liars could then use up the cap.

## Other things that went wrong

- A relay that was pushed 320 epochs in a burst dropped those beyond its window, and never asked for them, because a
  pushing link sends no announcements. The exchange sends such a burst after any outage. Dropped epochs now count as announced.
- Lateness was first "the parent has not announced it". A parent that announced every epoch and sat on the pulls was
  never left, and nor, later, was one that answered "I lack it". It is now "someone else was first with an epoch that the parent owed".
- A lost nonce root was blamed on the link last used, which by then was the exchange node that had rescued the one before. So relays
  cycled back to the liar, and nonces took up to 1.28 s with 12 liars. Blaming the link that the root took, and sending it
  again only to the exchange, gave the 395 ms above.
- An allowance was charged when a request joined its queue, so asking and hanging up ran it into debt for everyone who shared it.

## Bad upstreams, and all relays bad

After the [failed run of a million](scale.md#a-million-twice), the guess was that one starved relay had made all below it late. It was wrong.

Three exchange nodes with two slots each and 48 relays ran as processes on 6 cores, each in a network namespace behind a router that
dropped packets by nftables. The feed was 100,000 trades/s in packets of 15,000 bytes, so that an epoch took about as many as on the test machines. `SIGSTOP` did the
starving. There were no subscribers. The tree had 6 relays at depth 1 and 42 at depth 2, at most 10 below any one. Lateness is a relay's rebuild of an
epoch after the first relay's, from `--log tickproof_feed=trace`. These are single runs, of 58cbdcf and of b106e30 with one more socket option (below). With no fault, p99 was 25 ms and the maximum 82.

| The fault hits | Lateness of the other relays, p99 and max (ms): before | After |
|---|---|---|
| A relay with 10 followers, which runs 5% of the time | 32, 43 | 34, 41 |
| The same, paused for 100 to 200 ms about once a second | 27, 42 | 26, 51 |
| The same, losing 5% of packets each way | 34, 42 | 35, 46 |
| The same, losing 30% | 33, 38 | 25, 45 |
| The same, cut off | 35, 38 | 19, 39 |
| The same, losing power | 35, 37 | 24, 43 |
| An exchange follower, losing power | 36, 83 | 34, 45 |
| The leader, losing power, beside the election's 280 ms | 54, 92 | 42, 55 |

So one bad upstream was already cheap. The full rate adds about 20 ms to each wait, for the epoch's bytes. The trouble was when every relay was bad at once:

| For 10 s, every relay | Lateness p50, p99 (ms): before | After | The exchange's copies, normally 6: before | After |
|---|---|---|---|---|
| Runs 5 to 20 ms, then stops for 100 to 500 | 254, 768 | 263, 731 | 16.2 | 5.9 |
| Is paused for 100 to 200 ms about once a second | 6, 155 | 6, 158 | 6.1 | 6.1 |
| Loses 5% each way | 7, 100 | 6, 46 | 7.4 | 6.0 |
| Is cut off a quarter of the time, 50 ms at a go | 23, 806 | 24, 406 | 10.9 | **11.9** |
| Loses 30% of what it sends | 441, 3,547 | 72, 795 | 24.5 | **28.3** |
| Loses 20% each way | 1,351, 5,326 | 148, 2,771 | 34.1 | **40.2** |

In both versions p99 was under 30 ms in the 4 s after each. After all were cut off for 20 s, the old version took 48 checkpoints and 102 copies over 5 s, and the
new one none and 37. It was level later, after about 2 s against 0.6, since 48 relays replayed on 6 cores. One relay replays 30 s of the full rate in 1.3 s.

| Change | Why |
|---|---|
| A relay's clock stands still while it does not run | On waking it found its parent late, with the epoch unread in its socket. The exchange answered at once, so the slack never grew |
| TCP sends again after 25 ms | The last packets of an epoch have nothing behind them to reveal a loss |
| A parent that still owes an epoch is not waited for again | It cost the same wait three times |
| A late relay offers no slot, and a late parent is kept until there is another | Nobody should move to a late relay. Without the second, relays that are all late would all be orphans |
| Replay up to 640 epochs, not 128, and no checkpoint merely for 5 s without progress | A jump leaves a hole in every subscriber's window, and its files come mostly from the exchange, since the peers jumped too |
| A live peer is witness enough of a stall, and every relay has peers | With all exchange nodes paused, no relay told of a stall and every subscriber probed |

**Egress is not flat under heavy loss.** A link between two lossy relays is worse than one to the exchange, so pulling from there is what keeps them near on time.
Holding it back would add lateness, which subscribers answer with far more packets. It was left, bounded by about a copy for each relay and by the slack.

The benchmark with 120 relays at 10,000 trades/s still came back to 12 copies within 3 s of a clogged line. With 12 liars in the slots, its longest delay was 270 ms, on 6 cores.

Those figures used a line that also delayed each epoch by its own slot. In the test that charged 20 ms for a tiny epoch and left a margin of 10 ms, so it failed 6 runs of 25 on a stalling machine.
Since dfc8c40 only the queue before an epoch delays it, and none of 40 failed. That is 20 ms kinder. The test still fails without the slack that it guards.

Linear timeouts for thin streams were on in the later run, made no difference that showed against a run without them, and were removed. Reno in place of BBR was
worse, with a p50 of 998 ms at 20% loss.
