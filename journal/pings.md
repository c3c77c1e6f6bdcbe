# Keeping a crowd from holding a network down

The design here has been replaced: see [delivery-layer](delivery-layer.md).

**The problem.** A relay that ran out of processor [took every other relay with it](scale.md#a-million-twice). Traces by the second, on four relay machines, gave the order:

1. Datagrams came 150 ms late, so everyone asked again over TCP. In one second the machine's datagrams fell from 49,000 to 4,000, and packets in rose from 12,000 to 48,000. Its load read 0.39.
2. Its subscribers moved, and stayed on TCP for 4 to 8 s. That doubled the survivors' packets for 40% more subscribers.
3. With the survivors late too, everybody probed, at about one connection a second each.
4. The feed fell behind last.

No starved relay was needed. Heads that were 450 ms late did the same, and so did pausing the exchange for 3 s. I had blamed the probes, which come third.

**The tests.** These run on one machine, at 20,000 trades/s. *The link* is the shaped loopback (`docs/benchmarking.md` at a221f76) of 15,000 packets a second.

| Case | Set-up |
|---|---|
| Processor | 60,000 subscribers offered to four relays that share one core |
| Short queue | 5,500 offered to two relays behind the link, with 13 ms of queue |
| Pause | 3,600 on six relays behind the link. The exchange stops for 3 s |
| Hiccups | 4,700 on eight lingering relays behind the link. For 3 s the exchange stops for 200 ms in every 400, and a relay is killed |
| Narrow | 3,000 on two relays. The link falls to 6,000 for 15 s |

In a collapse of the short queue, 13,700 of 35,000 packets offered in a second were TCP's retransmissions, and 4,900 were updates. **Everything that a subscriber did about lateness went by TCP,
which costs a dozen packets and repeats what is lost.** So I moved it to datagrams, where a loss costs nothing more.

## What each step gave

Single runs, unless a cell lists several. Most of a row's changes came together.

| Commit | Change | Processor: held | Short queue: held | Pause: longest wait p99 | Hiccups: stale results |
|---|---|---|---|---|---|
| 58cbdcf | | 0 | 0 | 26 s | |
| e07d472 | A ping before a probe. The relay measures how long updates wait, and refuses as congested | 18,538 | 0 | 10.5 s | |
| abaf313 | Repairs by datagram. Connections close by reset | 14,955 | 632; 903 | 6.0 s | |
| 9aa5f6d | Yeses are rationed | 17,533 | 3,680; 4,054; 3,853; 3,628 | 6.7; 8.1 s | |
| 0a8bbd8 | Packets for one address leave together | | | | 13,078; 11,755 |
| 1c9ff4d | A request that crossed its update is ignored. More patience on a late link | | 3,731; 3,938; 3,571 | 7.9 s | 212; 2,527 |
| f5e567e | No to a catch-up while pieces queue | 17,096 | 3,578; 1,284 | 9.2 s | 2,475; 580 |
| 44d6423 | The ration lasts longer | | 3,616 to 4,082 in six | | |
| 7db3896 | A late feed is told unasked. One probe at a time | | | 8.8 s | 3,278; 4,692 |
| abfc16e | An isolated loss is followed up by TCP | 18,434 | 3,603 to 4,239 in four | 8.9 s | 10,846; 6,441 |
| 5319f71 | That is removed, and a ping follows soon after an unanswered repair | | 3,660; 3,721 | | 4,169; 12,752; 3,715; 4,448 |

The pause's 3 s are part of that wait. Without datagrams, the processor case held nobody until c218321, and then 10,496 to 11,012 in three runs. Those subscribers cannot ping, and what cured
them was the kind of refusal: a door with no files left had said *busy*, after which each came back every few seconds. Taking the newest arrival first did not do it alone. Behind the link with its long queue they were
held in three runs of four, against three of three before.

That long queue without datagrams is the weakest case. With seven runs of each at once, on two cores apiece:

| Commit | Held |
|---|---|
| 58cbdcf | 1,608; 2,190; 2,316; and 2,588 to 2,628 in four |
| 5319f71 | 0; and 2,551 to 2,670 in six |
| 7c76239 | 613; 674; and 2,523 to 2,638 in five |

It tips about as often as before, and falls further when it does. I did not find why.

## The choices

- **A ping, and not a tighter budget for probes.** A stale subscriber must look elsewhere, so an exchange outage makes everyone probe at least once. For 2 million that is 24 million packets.
- **The answer is not signed.** The probe that follows verifies, so a lie costs one probe. The relay then needs no state, and the answer is shorter than the question.
- **One socket for each subscriber.** A socket for each ping would have taken two ports a subscriber, and a machine has about 44,000.
- **Measure the wait, and not the load.** Load counted only the bursts of updates, and read 0.45 at the moment of collapse. The wait from an epoch's arrival to its last update shows any cause, a stolen core included.
- **Ration the yeses.** When a full link had a little room, 240 who waited came in one second and tipped it over.
- **Warn unasked.** A relay whose feed is late has nothing to send, so it has just the room to say so. A request and its answer are twice the packets, and scattered.

## What went wrong

- *Giving up on pings.* Where no ping was answered for a few seconds, subscribers went back to TCP, in case other relays took no datagrams. On a full link that is what loss looks like. One machine of 20,000 subscribers held itself down
  that way at 13,000 connections a second. Now pings count as working for a minute after any datagram, and a silent relay gets five before it is dialled.
- *Following an isolated loss up by TCP* (abfc16e) was to find a machine that had lost power by its reset. Only 38% found it so, and the p99 did not move. I blamed it for the worse hiccups too, but they stayed
  as uneven without it. What shortened that failover was an earlier ping: at 505,000 subscribers its p99 fell from 1,750 to 1,235 ms. The longer patience of 1c9ff4d was steadier in the hiccups, and I gave that up for it.
- *Holding every repair for the next epoch* cost the short queue its p99 (267 ms). They now wait only while the link is full.
- *Pacing a catch-up* counted as delay, so a feed that came in clumps made an idle relay shed 198 of 900. A review found it, and six more faults of liveness. One left a subscriber stuck for good behind five dead relays,
  if the only good one took no datagrams. None gave a wrong result in 14,000 storms.
- *The rate's floor did not apply in a catch-up,* so one relay announced a delay of five hours.
- *Stuck for good, four ways.* Every storm had ended by healing all relays. One that heals a single relay left 9 seeds in 1,000 stuck even after the first two fixes, and none in 3,000 after all four. A dead relay was pinged and dialled for ever.
  A probe that trickled bytes held up all others. And a dead relay, being always rested, shut out both a reformed liar and a new connection to the current relay.
- *Silence after a yes counted as a full network,* so four relays that said yes and then nothing cost 64 s. It now counts only while the current link is late or lossy. A current relay that feigns that, with accomplices, can still do it.
- *Gaps that outlived a stall.* The audit froze a relay just after a halt of the feed, and moves took up to 6.5 s, since the noes of the halt still counted. The first update after a stall now clears them, and the same moves take 1.0 s at most.
  In the simulation, a feed that stops for 2 s in every 2.3 now costs 46 pings a minute, against 18. The slowest of 40 moves after a halt of 20 s still takes 5.5 s if the relay froze during the halt, and 5.9 s if no notice of the stall came.
- *Refusing after half a second without processor.* With 40,000 failing over on one busy machine, survivors refused the displaced, whose longest waits rose from 1.3 to 9.5 and 16.6 s. The wait must now last 15 epochs.
  On a faster machine than above, the processor case then held 48,218, and 37,371 without datagrams.

## Finding a seat among 120 relays

The first sweep ended with the round, wherever in it a yes had come, and then asked one relay every 3 s. Each false yes started it again. Now it has a budget
of pings: one round, or four after a yes. In the simulation, with seats that move at random and 1,500 joiners a row:

| Relays with a seat | A seat lasts | Waited over 3 s, before and after | Longest wait, before and after |
|---|---|---|---|
| 4 | 0.1 s | 60; 1 | Over 280 s; 31 s |
| 4 | 1 s | 2; 0 | 93 s; 0.5 s |
| 7 | 0.1 s | 10; 0 | 135 s; 0.8 s |
| 12 | 0.1 s | 1; 0 | 13 s; 0.6 s |

With 20 relays that always say yes and refuse, a joiner sent 10,300 pings a minute for good, and now sends 140. With none it sent 19, and now also 140.
A refused subscriber no longer dials at random after a dead relay. That saves up to 23 connections a minute, but with 100 relays dead and one seat the last of 100 waited 123 s, against 58.

## What it costs, and what is not cured

- A relay that takes no datagrams is found some 2 s later than before, or 4 to 9 s if another relay answers.
- A subscriber whose relay says "stalled", and who draws several relays that are cut off too, waited up to 9.7 s in the simulation, against 3.8 without pings. Eight dead ones cost 19 s, against 3.4.
- A small relay whose every path loses packets merges updates and goes on admitting, where it used to refuse. Its 96 subscribers were 0.2 to 0.7 s late, against up to 6 s.
- **The narrow case still makes everyone stale,** and takes 20 to 25 s to clear after the link is restored, against 30 to 40. Much of that is 25 s of results for each, at a rate for pieces that doubles each second.
- Subscribers behind a link of their own that is cut to two thirds of their needs now recover once it is restored, but the last take 30 s.
