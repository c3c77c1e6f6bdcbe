# A relay's policy under load

**Problem.** Relays of 0.3.0 tipped over at 80% use, refused a third of a crowd that fitted, and left the displaced in silence. [The marks](delivery-targets.md) have the figures.
The subscriber's budget for retries ended most of the tipping by itself. With it and the old relay, a simulated opening bell still refused 1,097 of 2,000, and about 400 of the displaced were never told.
[The manual](../docs/delivery.md#a-relay-under-load) has the new rules.

## What each rule gains

Each row switches one rule off. These are simulated, and the worse of seeds 0 and 1, by datagram and as browsers. They are from shortly before the last changes to both ends.

| Rule that is off | Feed 1 s late, processors at 85%: seconds to recover | The same behind a shared link | `tipping.toml`: late seconds | A region is lost: longest wait p99 | Two are lost: share of what fits that is late | `bell.toml`: first result p99 |
|---|---|---|---|---|---|---|
| None | 4.7; 2 | 3.1; 12 | 2; 1 | 3.2; 4.6 | 0.03; 0.08 | 14.3; 14.6 |
| Saying unasked that the feed is late | 7.3; 14.3 | 3; 10.1 | 4; 3 | 3.6; 2.1 | 0.06; 0.08 | 14.3; 14.6 |
| Merging | 5.3; 2 | 3.1; 31.2 | 2; 1 | 3.8; 7 | 0.13; 0.18 | 20.8; 16.2 |
| The kernel's filter | 10.2; 2 | 3.1; 12 | 4; 1 | 4.3; 4.6 | 0.15; 0.08 | 15.9; 14.6 |
| The queue | 4.7; 1 | 3.1; 8.4 | 2; 1 | 3.2; 13.5 | 0.03; 0.17 | Never, with 1,287 refused; 25.2 |
| Live updates first in a lasting overload | 4.7; 3.6 | 3.1; 15 | 2; 1 | 3.2; 4.6 | 0.12; 0.21 | 14.9; 14.5 |

The queue has a price. After a halt of 3 s at 85%, browsers took 13.1 s with it and 4.3 s without. The filter's gain rests on the simulator's price for reading a request, and was not measured alone on a real kernel.

## Real processes

The machine's load average was 120 to 200, and every report names the machine as a limit. "Before" has the new subscriber and the old relay. "After" also has other work on the cost of sending and proving, so the gain is not the policy's alone.

| `bell.toml`, 18,000 subscribers on one core for 25 s, run alternately | Before | After |
|---|---|---|
| Refused | 5,884; 907; 6,548 | 0; 0; 0 |
| First result p99, s | Never; 5.0; never | 4.4; 3.0; 1.4 |
| Seconds with under 99% on time | 23; 10; 22 | 11; 6; 6 |
| Stale results | 943; 12; 1,742 | 2,904; 648; 373 |

In the third run afterwards, every group's wait p99 was over a second. The cause is not known. One run of `tipping.toml` with 18,000 held everybody, with one late second.

`heavy.toml` was run with 4,000 subscribers and 100,000 trades a second. The light groups' p99 was 137 and 568 ms before, and 302, 332 and 199 ms after, so **the target of 100 ms is not shown**.
In the last pair the relay's own longest delay during the measured time was 197 ms before and 53 ms after, and the report says that the late results waited for the benchmark's threads.

## What failed

| Tried | Outcome |
|---|---|
| Live updates always before catch-ups | Those who wait go on asking. A pause at 90% cost 15 late seconds, against 6 in the order of arrival |
| The order of arrival always | Past capacity everybody is late: 21% of what fits, against 9% |
| Shed leases get only what is left | Beside downloads, some waited for ever. They now get a turn after 600 ms |
| Merging three epochs | The oldest result is always late. With twice a link's capacity of streams, 15% of the first crowd were late, against 1% with pairs |
| Merging for one lease that asks twice for repairs | It saved 1 to 5 s behind a deep queue. On a line with 20% loss the longest wait rose to 1.2 s. Only an address with many leases is now merged by itself |
| Places in the queue for those who resume by datagram | Most are about to be served at home. After a region's loss 11% of the others were late, against 5% |
| Places for joiners while the relay is behind | A place costs three times a bare answer. 16% of the first crowd were late, against 4% |
| Sending the newest leases back to the queue | No gain past capacity, and a halt behind a deep queue took 19 s against 11 |
| Taking those who resume for as long as the feed is late | In a halt, browsers opened a lease at every relay: 39 packets a second each, against 17. It is now the first 600 ms |
| Refusing after 3 s without room | 727 were refused in the recovery from a halt |
| The lowest priority for catch-ups too | A halt took 16 s against 13 |
| One catch-up after the whole backlog is rebuilt, or one a second | A halt of 20 s took 17.1 s against 13.1, presumably since a catch-up of over 32 epochs is proven from history |

Serving every sixteenth epoch of a backlog was kept. After a halt of 3 s it took browsers from 6.1 s to 3.8 at 75%, and from 19.1 to 11.1 at 85%. By datagram it changed under a second either way, and it did not shorten a halt of 20 s.

## A simpler measure of the link lost

I expected one kind of mark, either echoed within 80 ms or missed, to replace the probes, the gauge and the steering, with about 20 constants. Commit 677dbdee keeps it.
On one seed of the sweep it missed 68 limits, against 49 with the old measure under the same policy, and 29 with the old relay.
Where a crowd rushed a shared link, 12 to 64% of results were late, against at most 3%. Settings that mended that kept joiners out on lossy lines, since a mark cannot tell a full link from bad paths.

It did recover browsers behind a queue of 600 ms, where the old measure never did. That showed that the old one discarded echoes of over a second, which it no longer does.
[A later attempt](two-rules-for-the-link.md) did replace it. At this point the old measure stayed, and **the relay still has 47 tuning constants**, where the aim was a third of the 51 or so that it had. The code that weighed addresses against each other is now one rule, at the price that a relay behind a single proxy cannot measure its link.

## What is still missed

These are the worst of seeds 100 to 104, which were not used for tuning. All 48 cases of passing trouble recover in time, and `tipping.toml` has at most 2 late seconds.

| Case | By datagram | As browsers | What limits it |
|---|---|---|---|
| Refused after a cut of 5 s, processors at 75% and 85% | 1; 28 | 0 | Probably that these relays were short before the cut, so it counts as a lasting shortage |
| Packets after a halt, a link at 85% | | 2.52 times the steady rate | |
| `bell.toml`, first result p99 | 16 s | 15.3 s | By datagram the processor is 80 to 100% busy throughout. Nobody is refused |
| A region is lost | 3.7 s, and 2.8% of the others late | Met | Requests fill the survivors' processors |
| Two are lost: unserved and not told within 31 s | 38 | 234 | A saturated relay takes up to 40 s to call itself full, and accepts few connections. 95% and 100% of what fits are on time |

The sweep also has new misses that the old relay met. Relays of 20 leases that get three times as many joiners in 2 s make 12 to 32% of the first crowd late.
Some subscribers are refused after a one-way cut of 30 s or 15 s of a narrow link. The rate takes up to 8 s, not 5, to return after the subscribers' machines were swamped. Stopped readers that catch up on a mixed network make 22% of the others' results late, against 4%.
