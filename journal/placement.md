# Which relay to use, and a standby

**Problem.** A subscriber shuffled the list, and raced another relay every 40 s. A large run showed 156,806 needless moves in five minutes, and each of a browser's races cost a TLS handshake.
Races hardly found near relays, either. A failover started from nothing, so a region's loss took 8.6 s to clear.

[The manual](../docs/delivery.md#how-a-subscriber-chooses) has the rules. Figures are simulated unless they say otherwise, and a longest wait is the p99 of the worst seed.
The subscriber's budget and the relay's policy were replaced meanwhile, so compare only figures that stand together.

## Sites on the list

| Option | Verdict |
|---|---|
| Put them inside each address, or add entries that are no addresses | An earlier subscriber would dial them |
| A new encoding that earlier subscribers are never sent | They would silently stop following the list |
| A second signature over the sites, under the same serial | A relay could strip the sites, and no other relay would correct that |
| **Sign the list twice, and give the form without sites the serial before** | Chosen. To strip the sites is then to show an old list, for which there was a defence already |

A ping is sent as a Drop of an impossible query, which earlier relays ignore. A new kind of request would have made them close the stream.
My first decoder refused every other high id, and so every native client on a stream, since those drop one such id on each connection. No simulated client does.

## Ranking in place of races

These are 1,200 subscribers on 12 relays at 50%, for five minutes after two of settling, on one seed. Each cell has 0.3.0 and then the new rules.

| Network | Moves | Connections | Relay µs a second for each | Mean round trip, ms |
|---|---|---|---|---|
| Far, datagram | 34, 96 | | 43.8, 42.6 | 41, 41 |
| Far, browser | 27, 50 | 10,196, 72 | 106.5, 96.9 | 41, 41 |
| Named regions, datagram | 99, 60 | | 43.8, 42.5 | 49, 21 |
| Named regions, browser | 60, 34 | 9,964, 75 | 106.5, 97.2 | 51, 21 |
| Mixed with no regions, datagram | 484, 937 | | 43.5, 42.3 | 60, 60 |
| Mixed with no regions, browser | 356, 742 | 11,230, 3,601 | 107.0, 100.2 | 61, 65 |

The simulator never showed the needless moves of the real run, so it cannot show their end. Where paths have gaps, moves doubled, because each false alarm is now followed by a drift back.
A simulated browser raced four times as often as one with a `wss://` address did, so that one gains a quarter as much.

Races had one job that pings cannot do, which is to leave a home that is steadily 150 ms late. So one race remains. A pong must first claim a lead of 100 ms, and a verified result must bear that out. [slow-relays](slow-relays.md) has since replaced that race.

## What a stream's standby keeps

One real relay thread had 10,000 idle connections by WebSocket inside TLS, on loopback and a very busy machine, in three runs.

| | An idle connection | A resumable TLS session |
|---|---|---|
| Memory | 9.2 to 9.5 KB, beside the kernel's socket | None |
| Open files | One. Of 20,000, about 7,500 subscribers then leave room for as many standbys | None |
| Opening | 620 to 660 µs, one connection at a time, while all is calm | The same while calm, and most of it again in the failover |
| Keeping | A ping, its answer and an acknowledgement every 20 s, for 13 to 23 µs | Nothing |
| A failover | One round trip | Four |

The second column is reasoned and not measured. Resuming TLS 1.3 saves a signature and no round trip, and a region's loss is limited by the survivors' processors. So the connection stays open, and gives its file up when files run short.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| The standby, under the old search. One relay dies, browsers | 1.06 s | 0.56 s |
| The same by datagram, with 30 and with 300 subscribers a relay | 0.37 s; 0.41 s | 0.46 s; 0.39 s |
| The same when a region is lost, by datagram and as browsers | 8.6 s; 8.6 s | 9.9 s; 10.1 s |
| Ping home when a stream's result is overdue. Far browsers' moves in five minutes, and their share of late results | 2,213; 0.12% | 52; under 0.005% |
| Its price. The share that is late with no trouble, behind links that are 75% full | 0.16% | 0.66% |
| Ping a standby that has not answered. One relay of six dies, browsers | 0.51 s | 0.44 s |
| No drift for five minutes after being misled. Half of the relays feign fullness, browsers | Some were unserved at the end | 3.5 s |
| The standby is asked with no condition on its epoch. A region of four relays is lost, browsers | 4.05 s | 2.50 s |
| Its word holds the search, once | 2.50 s | 2.45 s |
| The second step pings it, and dials nobody | 2.45 s | 1.02 s |

**Wrong guesses.** I expected the standby to end the trouble with regions, and it made it worse. The leader is lost too, so each standby was asked for an epoch that nobody had, and hung up.
I had also missed that a standby is quicker than TCP's timeout, so each lost packet moved a browser there and back. A ping draws a second packet, which lets TCP repair the first in two round trips.
Taking that ping's round trip for a distance then caused 1,271 moves by itself. And a longer rest for a liar did not help alone, since its subscribers drifted on to the next liar.

## What limits a region's loss by datagram

It stays near 3.6 s, where the target is 2 s. The survivors' processors are full, and their own subscribers turn to their standbys as well. A relay cannot tell those from the displaced.
None of these was kept. Each row adds to the one before, with 3,600 subscribers on 12 relays and two seeds.

| Tried | Longest wait | Others late |
|---|---|---|
| Nothing | 3.55 s | 1.8% |
| The standby's Want names no epoch, and passes the kernel's filter | 3.76 s | 3.3% |
| It gets a place in the queue | 4.41 s | 5.6% |
| The standby holds the search, is asked twice, and home's repairs wait | 3.71 s | 4.2% |
| It is not on trial, which saves a Want | 3.04 s | 2.7% |
| Resumers' seats are not paced, and go by the load before the trouble | 2.20 s | 4.4% |

With the last row, 692 of the survivors' own subscribers moved, and ten times as many went untold when there was no room.
The same cause makes the death of one relay in six take 3.2 s by datagram at 60%. That took 2.7 s in 0.3.0.

## Result

These are for seeds 100 to 104, which were not tuned on, with all of delivery's new rules.

| Case | By datagram | As browsers |
|---|---|---|
| One relay of 60 dies | 0.43 s | **0.73 s**, and 0.54 s on seeds 0 to 4 |
| A region and the leader are lost | **3.66 s, and 2.8% of the others late** | 1.01 s, and 0.2% |

In the first row the p99 of 30 subscribers is the unluckiest one.

On real processes, one of four far relays froze. The machine was busy, the builds ran alternately, and the new one had the budget but not yet the relay's new policy or the standby's second ping.

| Longest wait p99, ms | Before | After |
|---|---|---|
| 4,000 by datagram | 370, 365, 358 | 280, 260, 364 |
| 2,000 browsers | 634, 623, 623 | 490, 488, 448 |

`workloads/region.toml` ran on four cores that other programs kept full, with a twentieth of its market and all of the new rules.
With 900 subscribers its longest wait p99 was 4.0, 1.6 and 1.4 s before, and 1.3, 1.1 and 1.4 s after. The others were 88 to 96% on time before, and 95 to 98% after.
With 1,200 and 1,500 subscribers the machine made about half of all results late before the fault, and the waits were 13 and 28 s before, and 5 and 32 s after. None of these runs confirms the target at 75%.
