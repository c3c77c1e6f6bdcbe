# A tenth of the network, at the density of the whole

**Problem.** Two million subscribers must fit on about 1,200 cores, where [the earlier sizing](two-million.md) needed nearly 2,000. That puts 12,000 to 19,000 subscribers behind each machine's tunnel.

## What one machine could not answer

These ran the faults of `scale.toml` within 100 to 110 s, with 60 relays on one machine of 32 cores. Each is one run.

| Build | Subscribers; line | On time | Refused | What happened |
|---|---|---|---|---|
| 6400c78 | 20,000; far | Under 20% | Not recorded | It collapsed before the burst. The host withheld processor time in this run |
| b43e036 | 20,000; far | 88% | 0 | The burst made eight seconds late, and the site that was lost in it took 3.0 s at p99 |
| b43e036 | 50,000; loopback | 27% | 0 | It never recovered from the burst |
| b43e036 | 50,000; far | 4% | 38,426 | The line and the machine were full from the start |
| b43e036 | 110,000; far | 2% | 90,177 | The same |

Sixty relays take about 12 cores only to follow the feed, and three times that in the burst. So one machine cannot show the real market with 60 relays at any useful density.

## The question for separate machines

How many subscribers can one relay's machine and one subscribers' machine carry through the faults of `scale.toml`, with both hops far, and on how many cores?
The smallest run that answers it has a tenth of the whole run's machines, and 200,000 subscribers.

## Every run on separate machines

There were 18 relays and 20 subscribers' machines of 3 cores each, which is a tenth of a run on about 1,180 cores. Both hops had round trips of 40 ms and 0.5% loss each way, at MTU 1,500 with CUBIC.
Each machine's traffic passes a single-threaded tunnel, and the host withheld up to a third of some machines' time. Two relays lied. Each fault took one relay, and so 6% of the subscribers, where a site of the whole run has 2%.
History was 65 s. The waits of the displaced are p99 in ms, for the three faults of relays.

| Build; workload | Held; refused | Wait p99 | The displaced | Seconds until on time: leader; cut | Outcome |
|---|---|---|---|---|---|
| 1b8377f; `scale-short` | 159,992; 0 | 247 | 714, 604, 843 | 0.4; 6.3 | **Failed** |
| The same with `--pace 200000`, and a third thread in each swarm | 199,998; 0 | 209 | 747, 824, 658 | 0.4; 3.3 | **Failed** |
| 879297a, which paces so by default. The leader's host was starved | 160,000; 0 | 255 | 715, 718, 814 | 0.7; 3.6 | **Failed** |
| The same with no liars | 159,999; 0 | 244 | 588, 621, 557 | 0.4; 5.1 | **Failed** |
| b975bfd, with a trace of the slowest | 200,000; 0 | 222 | 613, 658, 887 | 0.4; 3.6 | **Failed,** only on the displaced |

Every result was checked, and none was wrong, skipped, repeated or falsely fresh.

- **A relay overflowed its own device's queue** once a second. It sent at 500,000 packets a second into a queue of 2,000, which doubled its subscribers' loss. With the lower pace the median relay dropped none.
- **After the cut, relays slowed down too late.** The catch-up filled the tunnels for 1.5 s. Relays cut their rate once that queue was gone, and then sent 37,000 packets a second for two seconds, where they needed 50,000.
- **The tail of a failover is its second and third step.** The median was 270 ms. A standby that lied, had died or lost a packet decided the p99.
- **The judge counted a few as behind** who left four seconds after the cut, while they were catching up. A late subscriber now stays until a result is on time, for up to 10 s.
- **A second failover was slower than the first.** Of 853 displaced who waited over 600 ms at b975bfd, 60% had first moved to a liar. Its catch-up had raised their deadline, so they left it only after 600 to 1,100 ms.
- **The two groups with a result in every epoch decide `held`.** Their p99 was 229 to 295 ms. About 400,000 results are late in a second wave after the cut, when relays reach their lowest rate and merge updates although the queue has gone.

## The next question

The runs above packed the faults into 135 s. Does the same tenth pass the whole five minutes of `scale-tenth.toml`, now that a liar's catch-up no longer raises a deadline? If it does, do ten times the machines hold 2 million?

It **failed** at 081bd9a, and by far more than the short runs. Nobody was held and nobody was refused. The wait p99 was 371 ms, and the displaced waited 831, 1,230 and 981 ms.
Results were on time 1.1 s after the leader's loss, and 19 s after the cut. All 191 million results were checked, and none was wrong, skipped, repeated or falsely fresh.

These machines were slower than the earlier ones, though of the same size. Each of the operator's two relays lost up to 1.8 of its 3 cores to the host. For the same 34,000 packets a second, a subscribers' machine used 1.9 cores where it had used 1.4,
and its tunnel 0.50 where it had used 0.36. The tunnel is not this project's code, so the machines explain that rise. The build and the workload differed too, and no run separates their part in the failure.
So this density leaves no room for a slow host.

[The later runs](a-million.md) have other machines, new rules and a lower density.

## The harder crowd, at half size

`crowd.toml` ran once at 1b8377f on the same machines, with 100,000 subscribers, five members, and every path at 40 ms. It **failed,** and no result was checked, because the check ran out of memory on machines of 12 GiB.

| Scene | Result | Goal |
|---|---|---|
| First result, over the whole run | p99 1.39 s | 1 s |
| The leader's region falls silent | Longest wait p99 1.5 s | 2 s |
| Two fifths are cut off for 60 s | They never recovered: 13,272 were behind at the end, and 489 were refused | 10 s |
| Everything is restarted in turn | 35 stale results among the 50,000 of ten machines that had not been cut off | None |

I sized it wrongly. A machine of 5,000 subscribers was 63% busy before the cut, and full for the 200 s after it, while relays had a load of 0.4.
Its subscribers took their own processor's queue for their relay's, and kept opening connections.
