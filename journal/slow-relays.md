# Leaving a relay that is slower than the others

**The problem.** [With 2 million subscribers](where-the-time-goes.md), the relays whose hosts took their cores served 100 ms or more later than the rest, with p99s of up to a second, and kept their subscribers.
In a later run of a tenth, such a relay was typically only 70 ms slower, with a long tail, and 1,289 of 200,000 subscribers left one as slow.
This replaces the race in [placement](placement.md). All figures are simulated unless they say otherwise.

## Why they stayed

- The rule compared a pong with the *least* lateness of home's updates. A starved relay is as quick as any now and then.
- It needed a lead of over 100 ms, in two pongs that were 10 to 20 s apart, and then in a race for one result.
- The ping was placed within its epoch 20 s beforehand, by a lateness that had changed since.
- A starved relay says that its feed is late or that it is busy. Both put off the search, since they usually hold for all relays.

## The options

| Option | Verdict |
|---|---|
| The subscriber judges the tail of its own results | Not built. One with a result a second needs about 20 s to see a tail, and cannot tell its own stalls from the relay's |
| A starved relay sends subscribers away, as in a drain | Not built. It cannot know that any other is better, so all would do that at once when the exchange stalls |
| Pongs carry a relay's usual lateness | A ping names no revision, and a subscriber of 0.5.0 rejects a longer pong |
| **Home says how unsteady it is, and a pong names only the epoch that its relay can be counted on for** | Chosen. The comparison stays one pong against home's updates, and old subscribers gain from the pong |

A relay's *spread* is how much later than at its best it finishes its later epochs. It is an average that rises ten times as fast as it falls, so one stall hardly shows.
Whatever is common to all relays raises both sides of the comparison. A starved subscriber raises neither.

The race for a result went. A relay that is late on a third of its epochs wins half of such races. The time proof of a successor shows the same for any query, and a drift now has to pass that test too.

## What it gains

`table --starved` has 1,200 subscribers on 20 relays that are 40% used, on far paths. Two relays turn slow, and their subscribers are judged from 25 to 40 s later.
A stall lasts 20 to 300 ms. Each cell is the worse of seeds 0 and 1, on which I tuned, by datagram and then as browsers.

| The two relays | Stayed, before | Now | Their subscribers' late results, before | Now |
|---|---|---|---|---|
| Lag by 100 ms | 98%; 102% | 9%; 10% | 0.4%; 0.5% | 0.2%; 0.3% |
| Their feed stalls 30% of the time | 97%; 93% | 10%; 8% | 12.9%; 8.7% | 1.1%; 1.4% |
| Both | 68%; 20% | 5%; 6% | 9.1%; 4.6% | 0.7%; 0.8% |
| The whole machine stalls 30% of the time | 24%; 39% | 2%; 3% | 2.8%; 4.7% | 0.4%; 0.5% |

Some of those who stay have the other slow relay as their standby. They leave only when they ping a third, which takes minutes.

These steps were taken in turn. The figure is the share that stayed by datagram when the feed stalls.

| Step | Stayed |
|---|---|
| The spread less 30 ms, with one sample for epochs that come together | 72% |
| A sample for each of up to four such epochs, and a slower fall | 52% |
| The whole spread, once it is over 30 ms (one seed) | 19% |
| The ping is placed when it is due, and a drift must be borne out | 10% |

## When all are late

These are each subscriber's moves to a "quicker" relay in 40 s. There were at most 0.003 before.

| All are late because | By datagram; as browsers |
|---|---|
| Every relay stalls 5% of the time | 0.087; 0.088 |
| The exchange stalls 30% of the time | 0; 0.003 |
| Every subscriber stalls 30% of the time | 0.009; 0.07 |

The first was 0.24 until a pong counted its relay's spread one and a half times. Relays that stall so seldom do differ from one ten seconds to the next.
**Failovers dwarf that, and did before:** 2.3 moves each by datagram, and 1.05 as browsers. A stall of 200 ms looks like a death, and the target for a death leaves no time to find out.

All figures above are from a lead of 50 ms, with 5 ms to spare for a late pong. It is now 60 ms, with 20 to spare, since real timers and paths vary more than simulated ones.

## Returning after a restart

On separate machines, a rolling restart left six relays with 11,286 to 203 subscribers, and 80 s later they still had 7,028 to 2,791. A subscriber whose home was busy never looked for its first choice, so the fullest relays lost the fewest.
Such a subscriber now pings its first choice, and no other relay. After a drain it looks as soon as that relay's rest is over, even if an earlier move had made it wary.
**Its gain is not shown.** The simulated audience was evenly spread 40 s after its restarts either way: the fullest relay had 1.11 to 1.17 of its share before, and 1.05 to 1.16 now, at 70% and 85%.
Those relays say only now and then that they are busy, and no earlier fault has made their subscribers wary. Remove this rule if separate machines show no gain.

## A halt is no unsteadiness

At first a halt of the feed raised every relay's spread too. The word after each update and the pings that it caused made a crowd on narrow links take 0.2 s longer to recover, which failed a test. Over eight epochs that come together now count for nothing.
That test's mean is now about 2.5 s on 24 seeds, against 2.38 before.

## On separate machines

An earlier form of these rules ran once with 300,000 subscribers of `crowd.toml`, on relays whose machines were full after each fault. **The run failed, and did worse than a tenth of it had without them.**
There were 0.68 moves to a quicker relay for each subscriber in ten minutes, against 0.03, and restarts left the relays more even. The relays' own feeds fell seconds behind there, which they had not in the tenth, so the two runs do not compare.
Whether those moves fed the overload is open. The simulator shows no such effect on three seeds of browsers, but it has no tunnel and its feed has no network.

| Scene | Before, s | With the rules |
|---|---|---|
| A cut of 5 s at 70%: until on time | 4.2; 4.5; 4.4 | 4.1; 4.3; 4.4 |
| A region is lost at 65%: the longest wait's p99 | 2.59; 1.74; 1.92 | 2.73; 1.74; 1.90 |
