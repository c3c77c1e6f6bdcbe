# Taking it to separate machines

[two-million.md](two-million.md) has the runs of the layer that replaced this one.

All runs were at 400,000 trades/s on the standard mix, on virtual machines whose traffic passes through a single-threaded tunnel
process on each machine. The figures of the runs that count are in performance (`docs/performance.md` at a221f76).

## Two collapses

| Run | Subscribers on a relay machine | What happened |
|---|---|---|
| 100,000 by TCP; 6 relay machines of 2 or 4 cores | 17,000, rising to 34,000 | Late from the first second. Wait p50 4.8 s, 78,000 refused, 2.3 million results still undelivered at the end |
| 66,000 by datagram; 4 relay machines of 4 cores | 16,500 | Fine for 3 s, then a runaway within 5 s that never ended. Wait p50 2 s, 63,000 moves, 223,000 undelivered |

No result was wrong, repeated or falsely fresh in either.

I had sized these from loopback, where one relay holds 18,000 subscribers on two thirds of a core. That was the wrong guess: the limit was each machine's
link. During the ramp of the second run the tunnels were 45 to 60% busy, and afterwards 91 to 96%, while the relays' own load read 0.3. Three things kept it there:

1. A relay could not see that its link was full, so it went on admitting.
2. A late datagram is asked for again by TCP, which sends it twice and adds an acknowledgement.
3. A late subscriber probes other relays, which were all as late. One relay had 12,800 connections for 8,250 subscribers.

Each is right for one bad relay, and wrong when everything is late.

| Change | Outcome |
|---|---|
| Hold back probes that have not helped (`f27dcf9`) | Kept. See [failover](failover.md) |
| A relay gauges its link, and refuses, throttles and sheds (`25bb0f2`) | Kept. See [overload](overload.md) |
| Wait longer for a datagram by twice the last head's lag | Failed the test that a lost datagram costs under a quarter second |
| The same from a moving average of the lag (`18e900e`) | Failed that test too. Removed, so the second cause remains |
| 7,000 subscribers on a machine | 400,000 on 60 machines were all held |

Neither collapse was run again at its own density with these changes alone. [Later](#the-limit-was-the-processor), one machine held twice that.

## Why not 2 million, at first

At 7,000 to 9,000 a machine, 2 million subscribers need about 250 relay machines and as many for the swarm. That many were not available. So the
whole topology of 60 machines and 120 relays was run with as many subscribers as its links carry.

## The first run with faults

450,000 subscribers for five minutes at `f27dcf9`, with six liars and all three faults. It failed. Of 419.5 million results checked none was wrong, repeated or
falsely fresh, but:

- Two of the 48 swarm machines, with 9,400 subscribers each, fell into the same runaway by themselves. One ran out of files on its probes and gave no report. On the
  other, waits reached 55 s and 234 results were undelivered at the end. I did not find what started it on those two and not on the rest.
- Those machines set the tail: displaced subscribers' p99 was 1.14 s after the power loss, against about 0.8 s on a typical machine.
- The `ALIGNED` class had a p99 of 288 ms, so none of it was held. Its late results grew as the faults crowded the survivors, and the one tunnel that I looked at had
  dropped 15,000 packets. The default pace of 200,000 updates a second is far above what these links take.

## The second run with faults

Three things changed together: the code (`8424243`, with the link gauge and a lighter failover), 400,000 subscribers in place of 450,000, and `--pace 40000`. The
run passed, and `ALIGNED` fell from 288 to 160 ms. I believe that the pace did most of that, since late results in a quiet second fell from hundreds to about none, but I
did not separate the three. One run does not show that the runaway on a subscriber machine cannot recur.

The default pace suited loopback and not these links, so a relay now [finds its own](full-links.md). A joiner that drew a silent relay waited over a second, and a few displaced
subscribers 9 to 10 s; [silent relays](silent-relays.md) has both causes.

## The limit was the processor

I had taken 45,000 packets a second for the limit of a tunnel. Bare sockets showed otherwise: 600-byte datagrams passed at 100,000 a second without loss on three machines, at a p99 of 2 to 4 ms, and
losses began between 150,000 and 200,000 on the best and below 150,000 on the others. Unpaced bursts at a mean of 60,000 lost 14% and 30% in two of three tries, in pauses of 210 ms. What ran out was each machine's
share of the processor, which also pays for the host's work on its packets, and shows as stolen time.

| Commit | Relay machine | Subscribers | Outcome |
|---|---|---|---|
| de7dc0c | One of 2 cores and one of 4, together | 66,000 | **Failed** during the ramp. The small one ran out of processor at 12,000, its subscribers fled to the other, and both collapsed. 2,506 undelivered |
| de7dc0c | 8 cores | 33,000 | All held, p99 123 ms |
| de7dc0c | 2 cores, `--linger 100ms` | 11,000 | 9,318 held, p99 238 ms. Pauses of the network passed for a full link |
| 42daa05 | Four machines, with a liar and all three faults, 80 s | 28,000 | All held. The displaced waited 1.0 to 1.1 s at p99 |
| 42daa05 | 4 cores | 36,000 | All held, p99 154 ms |
| 42daa05 | 2 cores | 16,500 | **Failed.** Out of processor at 11,000. 411 undelivered |
| 42daa05 | 8 cores, with all subscribers on one machine of 3 | 24,000 | **Failed.** That machine ran out of processor at 17,000. 1.2 million undelivered |

A relay that is short of processor collapses as one on a full link did. Late datagrams are asked for again, so nearly all updates move to TCP, which costs more. Probes then
arrived at up to 11,000 a second, and filled its files with connections that it had no time to answer. Its load read 0.6 and it refused newcomers, but nothing
sheds for the processor. [Pings](pings.md) cured this later.

## A million, twice

237 more machines were not to be had, and 120 were. All runs here are of 644643d on 127 machines, for five minutes after five of history.

**1,000,000 on 40 machines with three relays each: failed.** I sized it from the machine that had held 36,000. The median machine still had half its processor idle at 24,000, but a network
depends on its slowest. At 22,000 subscribers that one ran out of processor, before the ramp was over. Its subscribers moved within 7 s, and by then
every relay machine was late and each subscriber machine was opening 14,000 connections a second. Relays fell behind the feed, restarted from checkpoints 397 times, and 17 times could not open a
history file for want of files. I stopped it three minutes later, so its results were not checked. The probes are the likely fuel: one that gets no answer does not count as futile, so
only the growing gap between probes holds them back. In the simulation, with every relay's writes three times as dear, 8,000 subscribers opened 102,000 to 112,000 connections in 20 s and
none moved.

**700,000 on 60 machines with two each: no promise broken.** Performance (`docs/performance.md` at a221f76) has its figures. It missed the p99 after the power loss by 42 ms, and 1,743 subscribers were refused for a time.
Its worst moment was the leader's loss, which I had thought the mildest fault. Each relay told all its connections of the stall at once, by TCP and outside its pace. The median machine dropped
11,000 packets in that second, then read its link as full and refused for several seconds. The longest waits, of up to 18 s, fit the backoff after such refusals, but I did not trace them.

**1,000,000 on the same 60 with `--linger 100ms`: failed.** Lingering kept the packets at the level of the run before. I put the six machines with the most stolen time where they mattered least: three were to lie, and three to be cut off.
The network came through the power loss and the cut, though some subscriber machines fell into a runaway at the first and took three minutes to clear. Then the leader was lost, the median relay machine dropped 22,000 packets, and all collapsed
for good. Of 1,247 million results checked none was wrong, repeated or falsely fresh, but 24 million were undelivered at the end. One subscriber machine's report could not be fetched.

## Telling of a stall

Most stalls end before most connections are due. So each can be told only once its own result is late, which spreads the notices as updates are spread. That is 8ce0e27.

| The leader loses power, at 14,300 subscribers a machine | Dropped by the median machine in that second | Longest wait: p50, p99, max | Refusals |
|---|---|---|---|
| All are told at once (the run of 700,000) | 11,134 | 337, 1,406, 17,920 ms | 25,755 in the whole run |
| Each in its turn (8ce0e27) | 0 | 146, 448, 1,206 | 180 |

The second run had 700,000 subscribers on 49 machines for 40 s, after 90 s of history. It had no other fault, so probes met no dead relays, which also helped its waits. 699,998 were held, and all 193 million
results were right.

## Two million

All of these are `scale.toml` on 60 relay machines of 6 cores, with [pings](pings.md) and `--linger 100ms`. None gave a wrong result, where results were checked.

| Commit | Outcome |
|---|---|
| caa3a10 | **Failed.** Tunnels were 80 to 90% busy and most relays refused. It collapsed at the burst and power loss, and I stopped it unchecked |
| 0a8bbd8 | **Failed.** Sending one address's packets together cut the tunnels to 47%, with everyone in. It tipped over at the same moment. Of 590 million results checked, 324,146 were undelivered, and 164,984 subscribers were refused |
| f5e567e | **Failed.** One subscriber machine with a stolen processor ran away by TCP during the ramp. At the burst the feed fell 1, 2, 5 and then 33 epochs behind, with parents pushing 100 MB/s. Stopped unchecked |
| 83c61ab | No promise broken in 2,464 million results. **Missed:** 25,754 refused, 64 unserved, and a p99 of 5.3 s after the cut. After the power loss it was 771 ms |
| 71d4924 | No promise broken, 6 refused, none unserved, 712 and 766 ms. The figures (`docs/performance.md` at a221f76) |

In the first three, the failed sites came back after 30 s, which is the easier case. In the last two they stay away, as they had before.

Between the third and the fourth I rehearsed at the same density, with 505,000 subscribers on 16 machines and one power loss. 7db3896 held 403,997, with a p99 of 1,899 ms for the displaced. abfc16e held all at 1,750, and 5319f71 all at 1,235.
Each machine's second relay began to take the feed from its first, and that one to feed six others at most.

**The last two runs had better machines, and I cannot say how much of the gain is theirs.** A bare loop of 35,000 scattered datagrams a second took 51 to 97% of a tunnel's core for the third run, and 29 to 53% for these.

### A network that is 98% full

With 20,000 files a process, the 106 relays that are left have 2,038,000 seats. In the fourth run two machines stalled for a few seconds and lost most of their subscribers to the rest. Nothing brought any back, so at the cut 102 relays filled up, and
the free seats were on four. Subscribers found them by pinging one relay at a time, with gaps that grew as if the network were down. I had seen the same at 200,000, where a site had returned empty, and had thought 16 quick pings enough.

| Option | Verdict |
|---|---|
| A larger reserve, so that newcomers go to the empty relays | The default of 4% leaves 1,957,000 seats for newcomers, so it refuses 43,000 for good |
| Newcomers take the emptier of two relays | It would only double the 15 a second that refill an empty one |
| A full relay names one with room | Relays would have to gossip, and a liar could steer a crowd. Not built |
| Pass up to 16 full relays with no gap (in 83c61ab) | Enough for 16 relays, and not for 120 |
| **Sweep the list, several pings abreast** (71d4924) | Each answer releases the next ping, so a full link slows it. A lie or a lost seat starts no pause |

The pauses mattered as much as the sweep. Liars always have room, so two yeses in three came from one.

The fifth run does not prove the sweep at that size. I also moved the three relay machines that had stalled to the subscribers' side, and no relay had emptied by the time of the cut. Three others lost a tenth to a third of their subscribers later,
and then nearly every relay was closed to newcomers: 26,865 refusals, of which 6 ended in a wait of over 3 s, the longest 44 s. A joiner's backoff after refusals as congested could reach 40 s, and is now 8 s if it can ping.

| `scale-return.toml`: 200,000 subscribers, 40 ms, 0.1% loss | Refused | Longest wait after the power loss, p99 | After the cut, p99 and max |
|---|---|---|---|
| 5319f71 | 731 | 690 ms | 4,605 and 11,827 ms |
| 9589fdb, with its last two faults 12 s late and its acknowledgements unchecked, so a **failed** run | 1 | 1,233 | 1,334 and 6,099 |
| 7c76239, on machines whose tunnels took half as much again, and with the last two faults 16 s late: **failed** | 1,157, and nobody held at a p99 of 301 ms | 5,523 | 3,997 and 15,526 |

A lost machine adds a sixth to each survivor here, and a 28th in the whole network. In the last run that filled the tunnels. I did not run the two builds on the same machines, so it does not clear the code.
A fourth run, with no faults, had only ten of its twelve relays by my mistake. They held 186,708 of 200,000 at a p99 of 190 ms, while the rest swept for seats. With twelve, a05bcf3 held all.

**Not cured:** a machine whose tunnel stalls for a moment is asked for everything again, and its catch-up is over twice the bytes, since it cannot build on running totals. Three to five machines in each run were then full for some seconds and lost subscribers.
It no longer spreads.
