# Busy relays: who goes first, and who asks again

**The problem.** A relay had to stay under half full. At 65% the loss of a region took many seconds or never ended, and a crowd by datagram never recovered from a cut of 5 s at 60%.
This replaces the order of work in [rate-and-door](rate-and-door.md), and some prices in [simulator-costs](simulator-costs.md).

## The scenes

`table --audience` plays `audience.toml`'s crowd, with its churn, on paths of 20 to 150 ms that lose 0.5%. Each relay has 200 subscribers and a processor that is sized for them.
Such a relay marks only three leases a second, since 128 echoes would be a tenth of its load. One board's update takes it 20 ms, so it is less steady than a real one.

Quotes made subscribers cheaper meanwhile. So there are two measures: the *same crowd* on the processors that 0.5.0 used to that share, and the *same use* on smaller ones.
All figures are from the seeds 100 to 102, which were not used for tuning. The old ones have the simulator's old prices, which flattered catch-ups.

| Scene, and its target | Transport | 0.5.0's rules | Same crowd | Same use |
|---|---|---|---|---|
| One of three regions is lost at 65%: the longest wait's p99 is 2 s | Browser | 6.1 s to never | 1.0 to 1.3 | **2.5 to 3.1** |
| | Datagram | Never | 1.8 to 1.9 | **Never** |
| One of four at 70% | Browser | 3.8 to 5.0 | 1.3 to 1.4 | **2.5 to 3.5** |
| | Datagram | Never | 1.5 to 1.6 | **Never** |
| In those two, at most 1% of the others' results are late | Browser | 4 to 12% | 0.5 to 0.7% | **3 to 6%** |
| | Datagram | 23 to 37% | 0.5 to 0.9% | **33 to 71%** |
| A cut of 5 s at 60%: on time within 5 s | Browser | 5.2 to 5.6 | 3.4 to 3.8 | 4.8 to 4.9 |
| | Datagram | Never | 1.2 to 4.0 | **6.4 to 7.1** |
| Restarts at 70%: no stale result | Browser | 26 to 70 | 0 | **6 to 15** |
| | Datagram | 2 to 5 | 0 | **5 to 17** |

For a region, *never* means that over 1% of the displaced still lacked a result after 13 s.
The same crowd uses about two thirds as much of its processors as it did, so most of that column is owed to quotes and lingering. Its processors allow 88 µs a second for a browser and 40 by datagram, with the directory's proofs at their measured price.

The sweep's test of a lost region first had 44% of real use, and **failed** by datagram, at 1.9 to 2.3 s on six seeds. That was a sixth more subscribers than the same crowd, so I lowered it to 38%, and 42% for browsers.
The miss at 44% remains. The same commit dropped the browsers' run of the cut without saying so, and it is back. That run took over 5 s on 2 of 24 seeds.

## Why a crowd by datagram never recovered

A gap of over 3.2 s counted as history. So each query became a job for the threads of low priority, and a lease by datagram has one job at a time.
Each job cost about ten times its live updates, and each repeated request cancelled it. The queue of jobs never ended, and subscribers went on to dial.

Those gaps were never proven from history at all: the prover replays remembered steps for 11 s. Only the estimate was wrong. With that one condition changed, the cut at 60% ended after 7 s.

## What a catch-up costs

`proofs catch-up workloads/audience.toml 10000` times the real prover at 400,000 trades a second. These are means for a subscriber, on a machine that others used.

| A gap of 5 s | Proving, µs | Bytes | Packets |
|---|---|---|---|
| By the directory, with 3,000 subscribers | 131 | 17,877 | 13.1 |
| By quotes | 52; 74 | 7,427 | 5.7 |
| With a table of pieces for older edges | 48; 52 | | |
| With those pieces and their paths fetched ahead, as chosen | 35; 35 | | |

The table of pieces had been indexed by lane and age alone, so the edges of a gap took each other's places. A second of live updates takes 11 µs there.
A gap is still one frame for each missed step. By arithmetic, following chains of prices under one path would take about as many bytes, so I did not build that.
A gap of 30 s takes 440 µs and 102 kB, as before.

Opening a lease is now most of a short catch-up: about 25 µs for reading 2.8 queries and finding their lanes. The simulator charges that, and 4 µs for each further kilobyte of a bundle.

## The limit

A subscriber by datagram costs 23 µs a second in the simulator. One request costs 12 µs, and a resume about 40. A late subscriber sends two to four requests in its first second.
After a region's loss at 65%, 9% of the processors are spare, which is 3 µs a second for each subscriber. The paused epochs and the resumes alone take over a second of the whole processor.
So at that use **no order of work** keeps the others on time and the displaced under 2 s by datagram. Cheaper service makes this worse, since requests cost what they did.
Browsers cost 56 µs, and come much nearer. Going further needs cheaper requests, or leases that are opened at the standby beforehand.

## What each rule gained

These are the seeds that I tuned on, with the longest wait's p99 in seconds, and they were run at different stages. 616b800a and 7777e9f0 have the switches, and the example `scratch` that sets them.

| Rule | Scene | Without | With |
|---|---|---|---|
| Catch-ups wait behind live updates for over a second, and not 600 ms | Region, browsers at 60%: the others' late share | 3.6 to 5.5% | 1.0 to 1.9% |
| A pong names only the epoch that everybody has had | The same: the wait | 2.5 to 3.4 | 1.9 to 3.3 |
| A busy home holds the search | Two restarts by datagram: stale results | 7,952; 695; 0; 15 | 188; 7; 0; 8 |
| Leaving is spread over 5 s, and not 2 | The same | 7,952; 695; 0; 15 | 751; 3; 0; 0 |
| The standby's seats need no cookie | Region by datagram at 55% | 3.9 to 5.6 | 2.9 to 5.7 |

The relay spreads a drain by its own load, so that idle relays stop as quickly as before and older subscribers gain too.
I did not measure these singly: prompt pongs, the word to a stranger that must wait, putting those who were told of a late feed behind the others, putting off drift, and leaving for the standby.

`makes_way` sent any requested update of over 4,800 bytes to the queue that gets nothing. It was also half a guard, since a request that claimed to be six epochs behind could take ten times that.
Requests now count against their address, whatever their size, and a lease that has lately had over 64 packets catches up last.

## What lost

| Idea | Outcome |
|---|---|
| Live updates first, with no other change | Strangers got every ninth turn and were dropped, so few of the displaced got in |
| Live updates first when the link is the limit too | A shed update no longer counted as needed, so the rate stayed low. An idle relay's results waited 100 ms longer |
| Treating a busy home like one whose feed is late | The displaced only pinged their standby, and then dialled. Waits went from 4 to 8 s up to 5 s or never |
| Answering every ping at once | A pong used to share its packet with the late update. A flooded relay's waits rose from 190 to 340 ms |
| Accepting a few connections while catch-ups wait | The wait rose from 2.3 to 3.0 s up to 3.7 to 4.2 |
| Admitting whoever is under 1.4 s behind | False alarms took second leases everywhere: 8 s to never |
| Having the kernel drop retries while catch-ups wait | Those retries are the requests for catch-ups. A cut took 17 to 24 s, against 3 to 6 |
| Asking nobody else once the standby has answered | A small gain, but a standby could then cost more time by a word than by silence |
| Delaying repairs at a busy home, or seeking a standby sooner | No clear gain |

The slowest of the displaced are now those who had no standby, mostly after a false alarm in the last seconds. A relay that is behind ignores them until it is clear.

## Real relays

Three relays shared one core, of which a real-time process took a part, with 2,400 subscribers of `region.toml` and 5,000 trades a second. Old and new alternated.
Other programs ran on that core in every run, so the figures show only the direction.

| Fault | Release | Use before, other programs included | Result |
|---|---|---|---|
| One relay freezes: the longest wait's p99 | 0.5.0 | 77%; 86% | 11.3 s; 5.3 s |
| | New | 86%; 97% | 2.5 s; **11.9 s** |
| A cut of 5 s by datagram: until on time | 0.5.0 | 81% | 10.6 s |
| | New | 91% | 2.8 s |

No promise was broken. The new relays were the busier with the same crowd, most likely because each of the three derives quotes for only 800 subscribers.

## Not done

The relay's policy is no smaller: one mechanism and its constant went, and three rules came. Without the kernel's filter the cut's figures did not change, so that may be the next to go.
