# Two failovers by stream, and downloads beside a relay

Four runs of the sweep had been expected failures, and the two beside downloads are judged again. All figures are simulated unless they say otherwise.

## A standby that said to wait

One subscriber in about 400 turned stale. Its standby's word to wait counted as a refusal on a stream, after which the search rests for 0.6 s. That passed the last moment for asking another relay.
Once the query was stale, that moment moved on, and the standby held the search for its full 1.4 s.
By datagram, such a word already cost no more time than silence. That now holds on a stream too. The failing seed's p99 fell from 1.6 s to 0.68 s.

**That run is still an expected failure, for another cause.** On 60 seeds its p99 passed 0.75 s on ten, and one subscriber turned stale on three. Each of those had a result a second, and is stale after a wait of about 0.8 s.
Two had the other lost relay as their standby, which takes 0.62 s, and then lost a packet. The third had its deadline lengthened by one resent result.
Pinging the standby together with the request, and dialling 120 ms sooner, would have been in time for all three. But browsers then lost a region at 60% with waits of 1.52, 1.70, 1.66 and 2.14 s, against 1.47, 1.63, 1.41 and one that did not end, and more of the others were late. It was not kept.

## Those who had moved, behind a short queue

**The suspect was innocent.** With TCP's margin at 50 ms, 16 of the displaced waited over 1.25 s on 40 seeds. With the usual 200 ms, 14 did.

The newest leases go last, so a short queue drops the same subscribers' `ALIGNED` results every second. The modelled TCP then doubled its timeout with each of those results, since only a segment that was never resent undid the doubling.
The waits ran 0.47 s, 0.8 s, and past the end of the run. **A real Linux does not do that.** I had the firewall drop the first copy of each of five lone segments, and they took 207 to 216 ms each. With the second copy dropped too, they took 414 to 416 ms.

So the missing results were the model's, though a real subscriber there still loses each such result once. **The model is not mended.** So the run is still an expected failure.

| Tried | Outcome |
|---|---|
| The model learns from every timestamp, as Linux does | No endless wait on 40 seeds. But downloads kept a link's queue fuller, and a live query by datagram beside its own first window, behind a queue of 25 ms, waited 9 s where its test allows 5. **Real subscribers on such links probably do** |
| That query moves to the stream after a failed repair | 6 s |
| The model undoes the doubling only for a lone segment, as I measured (68a6426d, with its test) | It acts as a new seed for every stream. The test of a NAT then failed, since one wireless gap among its 40 subscribers counts as a late second. That test needs a steadier figure first |
| The update that ends a failover by stream does not count as the new home's catch-up | Slightly shorter waits, but among 59 liars the busiest second had 23 packets for each subscriber, against 19 |
| Pinging a home whose last update was late | No change |
| **Kept:** a subscriber with no standby opens one connection at the usual time, where it waited 2.8 s if home had lately been late | Beside the last two rules, 12 of the displaced waited over 1.25 s on 40 seeds, against 15 |

## Downloads that share a relay's link

The relay lowered its rate to drain the queue, and the downloads took what it gave up. Its memory of what live updates need faded by 2% a second meanwhile, so after 20 s it sent less than they needed, and results turned stale.
A link that is too narrow for the relay alone drops much of what it sends. So that memory no longer fades while the link has a queue and loses under 12%.

| Wait p99 on a mixed network with quotes, twelve seeds | Median; worst, s | Seeds over 1 s |
|---|---|---|
| By datagram, before | 0.96; 2.2 | 6 |
| With the need kept | 0.51; 0.73 | 0 |
| By stream, before | 0.73; 1.6 | 1 |
| With the need kept | 0.48; 0.98 | 0 |

## Losses that never happened

A new seed made a relay on a lossless link cut its rate from 32,000 packets a second to 2,900, just before a heavy epoch. Marks were declared missing by the time at which an echo had been *due*, even if it had come long before that.
So one subscriber whose first echo had been delayed made every mark under way count as lost, which on a stream needs no confirmation.

**Removing that outright was wrong.** A first echo is delayed when TCP has resent its mark, so those false losses were how a relay found a policer. The limit is now five marks for each early echo. I chose it on these seeds.

| Marks that an early echo can make missing | That seed's added wait, ms | Streams behind policers after a site's loss: seconds to recover, worst of twelve seeds |
|---|---|---|
| All | 174 | 4.0 |
| Eight | 152 | 3.2 |
| Five | 22 | 3.3 |
| None | 25 | 16.7 |
