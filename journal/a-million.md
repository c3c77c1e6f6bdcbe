# 1.2 million subscribers on 1,200 cores

**Problem.** [Every tenth](a-tenth.md) at the density that puts 2 million on 1,200 cores had failed. One machine holds neither the relays nor their separate queues, so these questions needed more.

1. Was the worst failure the build's or the machines'?
2. Do [probation](probation.md) and [confirmed losses](second-wave.md) pass the tenth, and after it the whole?
3. Why does a subscriber cost 85 to 108 µs a second there, where it costs 50 on one machine?
4. If busy hosts cannot carry that density, do they pass with 6,000 subscribers on a machine, and do six times those machines hold 1.2 million?
5. Does the harder crowd of 200,000 pass, if its subscribers' machines have more room?

## Every run

Each ran the five minutes of `scale.toml` once, with default settings and 65 s of history. Relays and subscribers had machines of 3 cores. Both hops had round trips of 40 ms and 0.5% loss each way, at MTU 1,500.
TCP was left at the machines' default, which was BBR where I looked. The earlier runs had CUBIC. Times are p99 in ms.

| Build | Subscribers; machines for relays and for them | Held; refused | Wait | The displaced | Seconds until on time: leader; cut | Outcome |
|---|---|---|---|---|---|---|
| 8c5abe6 | 200,000; 18 and 20 | 199,994; 0 | 207 | 662, 511, 598 | 0.6; 11 | **Failed** |
| With first trials of both rules | The same | 0; 0 | 508 | 833, 576, 766 | Never | **Failed** |
| dd06ea1 with that trial of probation, and two threads in each swarm | 200,000; 18 and 21 | 0; 1 | 6,422 | 30,413, 30,310, 10,701 | 31; never | **Failed** |
| c5a006b | 200,000; 30 and 33 | All; 0 | 199 | 566, 449, 509 | 0.4; 2.7 | Passed |
| c5a006b | **1,200,000;** 180 and 198 | 1,199,999; 0 | 228 | **861,** 560, 543 | 2.7; **5.3** | **Failed** three goals |

No checked result was wrong, skipped, repeated or falsely fresh. In the third run I gave the machines up before one had finished its check, so 5% of its results are unchecked. The last run checked all 1,144 million.

- **The machines decide much.** The second and third runs drew older processors, whose hosts withheld about 0.3 to 0.4 of the median machine's 3 cores. In the other runs that was about 0.1. So those two say little about the rules.
- **The pass has two changes in it,** the rules and the density. No run separates them.
- **The first run confirmed the second wave.** After the cut the median relay judged 66% of its marks lost while subscribers' processors were full. With the new rule the median was 0.
- **A swarm can tip over by itself.** In the third run, one machine lost a core to its host for a minute, and stayed full after that had ended. I think that late subscribers no longer share signatures and boards, but did not trace it.
- **Six times the machines cost more for each.** With the same 6,060 subscribers, the median swarm's machine used 1.46 cores against 1.15, and a relay's 1.0 against 0.89.
- **The missed failover was the one in the burst.** It was not traced. The fault that displaced 46,499 at once met its goal. The one subscriber who was not held left under 6 s after the cut's end, with no result on time yet.

**Two million were not run,** because their tenth never passed. At the density that passed they need about 2,000 cores. The run of 1.2 million took 308 core-hours, 96 of them while its machines started.
It was not repeated, since nothing had been mended that a second try could test.

## What a subscriber costs there

Three machines had 10,000 subscribers each. The one with four live threads used 1.55 cores, while it was also being profiled, and those with two used 1.15 and 1.27.
I took that as a reason for two threads in the third run above. It was probably a mistake, since one thread that loses its core then holds up half of a machine.
The profile was flat. The tunnel took a quarter of the busy time, the swarm's own system calls a sixth, and checking signatures about an eighth.

## The harder crowd

`crowd.toml` ran once at 624558d with 200,000 subscribers, four in five of them browsers, on paths of 20, 60, 100 and 150 ms with 0.5% loss. It had 45 relays of 3 cores in three regions, and 56 subscribers' machines of 4.
The five members had no delay between them. It **failed,** and held nobody, because the judged wait's p99 was 378 ms. All 749 million results were checked and right, 96.5% were on time, and no trade was lost.

| Scene | Result | Goal |
|---|---|---|
| Refused, over the whole run | **34** | None |
| First result, over the whole run | **p99 2.0 s** | 1 s |
| The leader's region falls silent | **Longest wait p99 9.7 s** | 2 s |
| Two fifths are cut off for 60 s | The report says 1.1 s, but see below | 10 s |
| Everything is restarted in turn | **68,502 stale results,** 67,490 of them in the first round | None |

This time the relays' machines were too small. The median one used 1.9 of its 3 cores before any fault, though a relay itself averaged 0.6. Browsers acknowledge what they get, so the tunnels carried 1.5 million packets a second in each direction.

**The cut did not happen as it should, so its figure is void.** Its subscribers' longest wait was 1.7 s, where a cut of 60 s must give 60. The firewall's cut of a share evidently missed them, and the merge did not notice.

One message failed verification although no relay lied. It gave no result, and its cause is not known.

## On one quiet machine

These ran three times each on 32 cores, with 100,000 subscribers of the standard mix, and held everybody. The flags are in [the manual](../docs/performance.md#the-standard-mix). The first three rows alternated the two builds.

| Measure | 6400c78 | 8c5abe6 |
|---|---|---|
| Subscribers a relay core, on sockets | 38,491; 40,001; 40,905 | 42,176; 41,876; 41,701 |
| With raw frames | 61,551; 65,876; 65,247 | 66,357; 66,313; 65,876 |
| The swarm's µs a subscriber-second, on sockets | 110; 100; 99 | 50; 51; 51 |
| On sockets with alerts `ON CHANGE`, at 4a6eb67 | | 54,496; 55,096; 53,821 |

Three runs of `chains.toml` at 624558d were cut off by my own time limit of 95 s, and gave no report.
Three more held all 4,000, with waits of 141, 138 and 99 ms at p99, on 1.94, 1.92 and 1.32 relay cores. A relay took 2,178 to 2,223 MiB.

With 18,000 of the standard mix on loopback, 624558d held 24,658, 21,226 and 34,549 for each relay core. In turn with it, 1cced69 held 16,086, 16,334 and 20,857.
The host withheld processor time during the first two pairs. The new relay took about 720 MiB, and the old one 240.
