# A new home is on probation

**Problem.** [On separate machines](a-tenth.md), the displaced waited 613 to 887 ms at p99, against a goal of 600. A tenth of them have a liar as their standby, so the p99 was a second failover.
[An earlier trial](failover-tail.md) of shorter deadlines gained little. All figures below are simulated unless they say otherwise.

## Why the benchmark's liar is slow

It forges on the thread that serves. For each epoch in which a victim is due, it decodes 40,000 trades, indexes them again and extends a fork of the feed.
On separate machines, a liar with almost no subscribers used 1.2 to 2.6 of its 3 cores. It was left as it is, since a real liar may be as slow as it likes.

So I modelled a liar as a process that *stalls* for 30 to 350 ms, most of the time. Such a relay also answers pings slowly, says that it is full, and gives places in its queue.
With honest relays that now and then stall for an epoch, this gave a median of 261 ms and a p99 of 861 ms. Real runs had 270 and 613 to 887. The stalls' lengths were chosen by eye.

## What the slowest subscribers did

Each rule that keeps a crowd calm on a busy network believed a relay that had done nothing but win one race.

| The liar | The subscriber |
|---|---|
| Sent one honest result late | Raised its deadline to match, and held the first step for twice that lateness, as if behind a queue |
| Said that it was full | Added 100 ms, and gave up the short deadline |
| Sent a false proof twice | Asked by stream, and gave it the 240 ms that a new request gets |
| Sent a late update, even a false one | Held the search for up to 1.4 s |
| As the standby, said "wait" | Took the next step after 245 ms, where silence costs 80 |
| Had answered pings slowly | Took it to be far away, and left another relay's cookie unused for up to 380 ms |

The earlier trial mended some of these, and the liar held its subscribers by the others.

## The rules, and what each gains

The case is `lose_roughly`: three of 18 relays lose power in turn, and two others lie. The figures pool about 3,630 displaced subscribers of seeds 0 to 5, which are the seeds that I tuned on.
A wait is a subscriber's longest in the 5 s after the fault. The median was 260 or 261 ms in every row, and the packets differed by under 0.5%.

| Build | p99, ms | Over 450 ms | Over 600 ms | Worst p99 of one fault |
|---|---|---|---|---|
| Before | 861 | 260 | 104 | 1,015 |
| **As kept:** less what cost too much below | **463** | **59** | **9** | **576** |
| All rules. Each row below undoes one of them | 441 | 34 | 5 | 540 |
| Without probation | 671 | 140 | 59 | 1,023 |
| With only one probation in a row | 450 | 37 | 10 | 903 |
| With a repair's time before the first step, also on probation | 482 | 67 | 11 | 610 |
| With a slow relay taken to be far, and 120 ms for each catch-up where it has 80 | 475 | 69 | 10 | 628 |
| With a deadline that relaxes when the standby is asked | 460 | 45 | 8 | 612 |
| With the second step 80 ms after the standby's, where it is 50 | 460 | 51 | 6 | 540 |
| With a pause after "wait" | 458 | 40 | 5 | 581 |
| With new time for a home whose trains have failed | 458 | 40 | 6 | 562 |
| With the short deadline lost for good after one catch-up | 441 | 34 | 5 | 540 |

On seeds 100 to 105, which I did not tune on, the p99 fell from 842 to 480 ms. One fault of those 18 still had a p99 over 600 ms, which was 697 among about 200 subscribers.
The last rule gains nothing here, where no outage comes before the faults. It was kept because one cut otherwise slows a subscriber's failover for as long as it stays at its home.
With all rules, those who still waited over 450 ms had mostly drawn two bad relays in a row.

## What it costs

When a region and the leader are lost and the rest are 75% used, every new home is late for good reasons. These are the ranges of six seeds.

| Build | Longest wait p99, s | Share late of the others |
|---|---|---|
| Before | 1.02 to 1.30 | 0.18 to 0.40% |
| The first candidate | 1.20 to 1.52 | 0.39 to 0.97% |
| With no third step while the standby lives, as before. That step had gained nothing | 1.18 to 1.49 | 0.41 to 0.60% |
| And no probation after a search of over 0.4 s | 1.11 to 1.50 | 0.27 to 0.48% |
| And a second step that waits for the round trip of a standby in another region | 1.11 to 1.50 | 0.23 to 0.44% |
| As kept | 1.03 to 1.50 | 0.22 to 0.35% |

Two rules only made steps quicker: the second step after 50 ms, and 80 ms for each catch-up. They hurt when two of four relays die and leave the others' links 75% used, since a crowd then fetches its catch-ups twice. These are the worst of 18 seeds.

| Build | The survivors' own subscribers who turned stale | Seconds to recover |
|---|---|---|
| Before | 0 | 1.0 |
| All rules | 50 | 2.8 |
| Without the quicker second step | 3 | 2.2 |
| Without both, as kept | 0 | 1.3 |

Where 59 of 60 relays are bad, the busiest second grew. It had 12.5 packets for each subscriber among relays with no seats, against 11.1, so only word of a full relay now has no pause.
Among liars it had 13.1 against 11.8. Giving a settled home its new time again left 13.0, and that cost remains.

**A wrong guess.** Two crowd tests saw bursts of 8.2 and 8.8 unprompted packets, against a bound of 8. I blamed renewals and pings, which do not wait for that bucket, but making them wait changed neither figure.
The traces showed a real flaw. A new home that was steadily a few milliseconds past the inherited deadline caused a step in almost every epoch, and won every race. A probation now allows four steps in all.

## On separate machines

The first candidate ran once on a tenth of the network, together with a change to the relay's rate. The displaced waited 833, 576 and 766 ms at p99, where a run just before without either change had 662, 511 and 598.
Its hosts were so slow that undisturbed results waited 508 ms at p99, and it still had the flaws above. So that run neither confirms nor refutes the rules.
[The later runs](a-tenth.md) had those flaws mended.

## Options that were not built

- **A standby that proves an update while all is well.** The benchmark's liar serves each subscription honestly for a second, and any liar can tell a test from a crowd. It would cost every subscriber a lease and a proof.
- **Two standbys.** That doubles the steady pings. It would save one round trip, and only for those whose first standby fails.
- **A step at the first false proof.** Anyone on the path can damage a datagram, and could then move a subscriber with one packet. On probation, the deadline comes about 100 ms later in any case.
