# A crowd that catches up

**The problem.** `crowd.toml` was run with 300,000 subscribers on 60 relays that were two thirds busy. After two fifths had been cut off for 60 s, everybody was late for 43 s, and relays sent two to three times what the catch-ups needed.
When a lost region came back, 42% were on time for 8 s. A tenth of that crowd had done better, before [slow relays were left](slow-relays.md).

## The relays' own feed fell behind

These are the relays' own metrics in the two runs.

| | 60 relays | 6 relays |
|---|---|---|
| The median relay's feed delay, before the cut ended | 0.07 s | 0.08 s |
| The same, 15 s after it ended | 4.2 s | 0.14 s |
| The same, 10 s after the region came back (the relays that were lost are among them) | 1.7 s | 0.10 s |
| Leases for each subscriber, 20 s after the cut | 1.5 | 1.2 |

The six upstreams stayed within 0.1 s and had idle cores. The relays' machines were full, and the devices of 56 dropped packets. Each relay's process had about one core of three, and the tunnel between machines and the host took the rest.
So those who were never cut off were late because their relays lacked the epochs, and they searched too. The feed's threads [go first](relay-priority.md), but its packets do not.
**That catch-ups crowded out the feed's packets is a guess.** On one machine the feed shares no link with subscribers, so this was not repeated there. The next thing to try is that a relay whose feed is late holds back its catch-ups.

## Leaving slow relays did not cause it

Six relays shared three cores and used about 60% of them, for 12,000 subscribers of `region.toml` at 60,000 trades a second. A region was paused for 20 s, and later two fifths were cut off for 30 s.
The builds alternated, the newer first, and it also had half an hour of other changes. The host withheld at most 0.04 cores (the first run was not measured), but other programs kept the machine full, and that decided more than the build did.

| Four runs each | Before | Slow relays are left |
|---|---|---|
| The region's longest wait, p99, in seconds | 1.0, 1.0, 9.3, 2.9 | 2.4, 0.9, 1.8, 2.7 |
| On time in the worst second after it came back | 91%, 89%, 1%, 0% | 52%, 97%, 76%, 60% |
| Seconds until on time after the cut | 6.0, 8.6, 24, over 25 | 10.9, 6.9, 9.2, 14.7 |
| Moves to a quicker relay | 22 to 35 | 970 to 1,160 |
| Moves for an overdue result | 7,475 to 11,941 | 7,319 to 11,288 |

That shows neither harm nor gain, so the rule stays. In every run, those who had not been cut off were late for some seconds after the cut.

The rule makes it easier for a liar to draw subscribers. A simulated relay that lied in its pongs, and had the heads 40 ms sooner than the others' updates, went from 22 of 80 subscribers to 42 in a minute. At 30 ms it drew nobody.
It need only answer a nonce, for which it rebuilds nothing. It can then be as slow as any other lying home, and the honest home rests for 11 minutes. A home's spread cannot keep anybody, since it only counts against that home.

## One subscriber fetches its catch-up several times

While a large frame arrives, nothing verifies, so the search goes on. Each relay that it asks sends the same catch-up over the same link. Two rules were tried:

1. Arriving bytes hold the search. They prove nothing, so in one search they get at most a quarter of the time for which results have been missing beyond 1.4 s. A failover is unchanged.
2. When home's first update after an outage moves the cursor, a candidate that is in the middle of a frame is dropped.

Ten simulated subscribers of 8 kB a second had six listed relays, and a queue of 300 ms. Each cell has the median and the greatest seconds until a fresh result, and the kilobytes that each took in 40 s.

| Link and cut | Needed | Before | The first rule | Both |
|---|---|---|---|---|
| Browser, 50 kB/s, 50 s | 693 | 14, 28; 871 | 12, 15; 729 | 12, 15; 729 |
| Browser, 150 kB/s, 200 s | 1,848 | 13, 19; 2,017 | 12, 21; 1,918 | 12, 15; 1,838 |
| Datagram, 50 kB/s, 50 s | 702 | over 40; 1,738 | over 40; 1,290 | 19, over 40; 1,100 |
| Datagram, 150 kB/s, 200 s | 1,872 | 29, over 40; 3,405 | 13, 25; 2,227 | 13, 14; 1,861 |
| Browser, 2 MB/s, 50 s | 693 | 1.3, 1.9; 690 | The same | The same |

On real processes, one such subscriber had three relays, 0.4 Mbit/s and a round trip of 80 ms, and was cut off for 50 s. The two builds ran side by side on four seeds.

| Seconds until on time | Before | Both rules |
|---|---|---|
| By datagram | Over 40 three times, and 12.8 | 13.7, 20.0, 8.9, 15.8 |
| As a browser | 11.8, 11.1, 12.0, 12.9 | 9.8, 14.1, 10.0, 18.9 |

So real browsers showed no gain. The rules change nothing on a quick link, so they are no cure for the crowd above, whose catch-ups waited at the relays.
By datagram some subscribers still stay stale. Trains and a stream race for the catch-up, and each voids the other's piece.

Both rules are kept, for their gain by datagram. They passed a whole sweep at the first attempt.
