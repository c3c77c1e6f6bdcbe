# Two tenths, the far crowd and 2 million, with witnesses and quotes

**Problem.** Release 0.5.0 [held nobody of 2 million](where-the-time-goes.md), and nobody of [a far crowd of 200,000](a-million.md#the-harder-crowd). Since then the exchange waits for witnesses, live results are proven from quotes, and the relays' queues have changed.
One machine cannot hold [a tenth](a-tenth.md) of the first, or give the second's relays machines that are half busy. These are the questions for separate machines.

1. Does a tenth of `scale.toml` meet its goals with witnesses 10 ms from the members, and with them 40 ms away?
2. Does a tenth of `crowd.toml` meet its goals on relays whose machines are half busy, and what causes each miss?
3. Do the far crowd of 300,000 and the 2 million then pass, and where does their time go?

## Every run

Each ran once, with default settings, 65 s of history, MTU 1,500 and CUBIC. The feed's hop had round trips of 40 ms and 0.5% loss each way. So had the subscribers' hop in `scale.toml`, and in `crowd.toml` it took 20, 60, 100 or 150 ms.
All traffic passes through a single-threaded tunnel on each virtual machine. **Every result was checked, and none was wrong, skipped, repeated or falsely fresh. No trade was lost.** Times are p99 in ms.

| `scale.toml` | A tenth | A tenth, witnesses 40 ms away | The whole | Goal |
|---|---|---|---|---|
| Build | 1747ba24 | a8c84a27 | 3d1efa54 with dc59347b's policy | |
| Relays and subscribers' machines, of 4 cores | 24 and 24 | 24 and 24 | 180 and 265 | |
| Held; refused | All 200,000; 0 | **0;** 0 | **0** of 2,000,000; 0 | All; 0 |
| Wait | 222 | **764** | **262** | 250 |
| The displaced, in three faults | 580, 595, 518 | **2,710, 5,661, 1,701** | **745, 644, 667** | 600 |
| Seconds until 99% are on time: leader; cut | 1.5; 4.1 | **Never** | **Never; 20** | 3; 5 |
| On time, faults included | 97.4% | 86.4% | 95.9% | |
| The head is signed: typical; p99 | 24; 44 | 61; 281 | 23; 92 | |
| Results, in millions | 191 | 191 | 1,906 | |
| Bytes a second for each | 1,088 | 1,142 | 1,102 | |
| Relays' cores; all that were busy or withheld; provisioned | 13; 82; 226 | 14; 95; 226 | 102; 870; 1,853 | |
| Cores that the hosts withheld | 20 | 19 | 153 | |
| Core-hours | 35 | 35 | 644 | |

| `crowd.toml` | A tenth | The whole | Goal |
|---|---|---|---|
| Build | 1747ba24 | e86278e3 with an early form of that policy | |
| Subscribers; relays of 3 cores; subscribers' machines | 30,000; 6; 8 | 300,000; 60; 72 | |
| A relay's machine before any fault, in cores: its own; the tunnel's; withheld | 0.7; 0.8; 0.3 | 0.6; 1.2; 0.2 | Half busy |
| Held; refused | **0; 255** | **0; 1,000** | All; 0 |
| On time: in the 20 s before the first fault; in all | 99.4%; 89.7% | 99.3%; 84.8% | |
| First result | **5,043** | **13,606** | 1,000 |
| A region is lost: the longest wait | **2,341** | **4,150** | 2,000 |
| Two fifths are cut off for 60 s: seconds until 95% are on time | **30** | **44** | 10, for 99% |
| Stale results in the last five rounds of relays' restarts; in the members' | **4; 1** | **5,486; 92** | 0 |
| Results, in millions; bytes a second for each | 111; 1,482 | 1,122; 1,426 | |
| Relays' cores; busy or withheld; provisioned; withheld | 4.4; 40; 91; 9 | 39; 278; 526; 32 | |
| Core-hours | 24 | 159 | |

**The two large runs chose among machines.** Each machine first ran 8 s of a fixed load. I left out the slowest tenth of those for subscribers, and the slowest two or three of those for members. Relays and witnesses were taken as they came.
One machine stands for thousands of subscribers' own devices, so no rule of the product can mend it. The choice helped little, since hosts' loads change within minutes: 15 of the 265 still lost over 0.8 core.

## Where the time goes with 2 million

The rows are made as [for 0.5.0](where-the-time-goes.md#the-table), whose figures are in brackets. The limits are the same, but for 10 ms to the witnesses that run beside the build.

| Phase | The limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| The head is signed: typical; p99 | 17 | 23; 92 (29; 112) | | | |
| The operator's relay has rebuilt it: typical | 18 | 27 (34) | 31 | 34 | 3 |
| The same, p99 | | 55 (67) | 64 | 137 | 73 |
| A listed relay has rebuilt it: typical | 38 | 55 (65) | 58 | 74 | 16 |
| The same, p99 | | 88 (108) | 170 | 792 | 622 |
| **The subscriber has verified its result: typical** | **58** | **108** (126) | 115 | 149 | 34 |
| **The same, p99** | | **230** (283) | 301 (528) | 2,002 | 1,701 |
| A joiner's first result: typical; p99 | | 326; 1,691 | 334; 2,091 | 396; 4,013 | |
| 78,443 lose their relay: longest wait, typical; p99 | | 303; 478 | 334; 548 | 947; 3,872 | 3,324 |
| The leader loses power: seconds until 99% are on time | 0.3 | 6 (3) | 7 | 103 | 96 |
| Everybody is cut off for 5 s: the same | | 2 (6) | 3 | 38 | 35 |

| Machines | Cores | Computing | Sending: own; tunnel | Waiting for the disk | Withheld by the host | Idle until the next epoch |
|---|---|---|---|---|---|---|
| The 3 members | 6 | 0.57 | 0.25; 0.44 | 0.05 | 0.26 | 4.43 |
| The operator's 15 relays | 3 | 0.19 | 0.11; 0.63 | 0.01 | 0.19 | 1.87 |
| Honest relays, the first 90% | 4 | 0.28 | 0.28; 0.75 | 0.00 | 0.28 | 2.42 |
| Honest relays, the last 10% | 4 | 0.25 | 0.24; 0.61 | 0.00 | 0.84 | 2.06 |
| The 18 liars | 4 | 0.47 | 0.13; 0.44 | 0.00 | 0.37 | 2.58 |
| Subscribers' machines, the first 90% | 4 | 0.57 | 0.18; 0.97 | 0.00 | 0.24 | 2.04 |
| Subscribers' machines, the last 10% | 4 | 0.62 | 0.23; 0.80 | 0.00 | 0.95 | 1.40 |

The typical wait is 1.9 times its limit. The p99 over everybody fell from 489 to 262 ms, on a quarter fewer relays, but the two runs had different hosts and did not alternate.

## Why each missed

**The whole of `scale.toml`.**

- **Starved subscribers' machines decide the verdict.** 213 of the 265 kept a p99 of 250 ms. The last tenth had 52% of the late results in the calm seconds, and lost 0.95 core each. Without the swarm's own queue, seven of the eight groups would have waited 235 to 244 ms, and the eighth 262.
- **Subscribers now [leave a starved relay](slow-relays.md).** At 115 s, the median relay had 15,730 if its host took under 0.3 core, 11,344 up to 0.8, 6,539 up to 1.3, and 4,102 beyond. That cost 551,000 moves, or 0.28 for each subscriber in five minutes.
- **The failover in the burst missed on the median machine too,** with 626 ms. The other two took 436 and 478 there. I did not trace it.
- **The leader's loss stopped results for two seconds,** although the election took 0.34 s. Acknowledgements were 1.4 s apart, against 0.5 in the first tenth. Above 256 machines the tunnels delay the first packet to a peer that has been idle, which may be why. That is a guess.
  With two members left, 98% were on time where 99% had been, so the goal of 99% was never seen.

**The tenth with far witnesses cannot judge them.** They cost what their distance predicts: relays rebuilt an epoch at 85 ms where they had at 48, and nine in ten machines had 99.7% on time before the leader's loss.
But one subscribers' machine was half as fast as the rest and full throughout, which alone made 3% late. The two members that outlived the leader then lost about 1 and 2 of their 6 cores, and heads took 281 ms at p99.

**The far crowd.**

- **In the tenth, long catch-ups filled the relays.** They took 3.7 times the live bytes, which [remembered quotes](long-catch-ups.md) then halved.
- **In the whole, the tunnels were fuller than in the tenth,** with 1.2 cores against 0.8 for as many subscribers. Machines counted 60% more packets for each subscriber, while the same two builds send equally many on one machine. I think that a tunnel joins fewer packets when it has more peers.
  So I had sized these machines at two thirds busy, with most of that in one thread.
- **A full machine's feed falls behind.** After the cut the median relay had its epochs 4.2 s late, while the operator's relays were on time. In the tenth that never passed 0.25 s. So only 5% were on time for half a minute, and the same happened for 8 s when the lost region returned.
  A relay gives its feed's threads priority, but not its packets. I guess that its own catch-ups crowd those out, and that is [the first thing to mend](crowds-that-catch-up.md).
- **First results and the first round of restarts** fell into that same half minute.
- **A rolling restart left relays uneven** in the tenth, from 203 to 11,286 subscribers, and the full ones were late for a minute.
