# Large results on a far path

**Problem.** With round trips of 40 ms and 0.5% loss, boards and long lists waited about 300 ms at p99, while small results waited 130 to 156. A large first window also made the next results late.

**Result.** The median large result now comes 20 to 45 ms sooner, and a first window's p99 fell by about 300 ms. **It is not shown that `audience.toml` holds 99% on a far path.** All runs shared 18 cores with other programs, at a load of 35 to 200, and stalls often decided the p99.

## Where the time went

A temporary trace in the swarm recorded each read, request and result. A result's *excess* is its wait less the median wait of small results in the same epoch, which takes out the time of the head.

- **The results take 27 to 42 kB, and travel by TCP even for a subscriber that uses datagrams.** Their first window needs a stream, and a query stays there while its updates are over 26 kB.
- **After each pause, CUBIC starts again from ten packets, or fewer after a loss.** The excess came in steps of one round trip: about 50 ms at the median, 95 at p90 and 160 at p99.
- **A lost last packet cost such a subscriber 260 to 290 ms.** Only subscribers with no datagrams at all pinged their stream, so the others waited for TCP's timeout.
- **A first window came as one train of 28 kB in each round trip.** The rule that turns to a stream after eight trains never acted, because a joiner counts as calm, and calm resets the count.
- **A train's hole waited 30 ms before it was asked for, and its lost end 110 ms.**

**The floor.** Of results with 26 packets, 12% lose one. Without redundancy, the excess therefore cannot be under one round trip at p90 or p99, plus about 10 ms to prove, send and verify.

## BBR for each burst

The table gives the excess at p50 and p99 in ms, for 600 subscribers of trades by TCP. Each row is one run.

| Congestion control | 20 kB each second | 13 kB each 300 ms | 4 kB each epoch | 29 kB each epoch |
|---|---|---|---|---|
| CUBIC | 39, 111 | 2, 66 | 5, 61 | 48, 181 |
| BBR for good, from the first write of 8 kB | 14, 98 | 32, 152 | 15, 101 | 44, 257 |
| BBR afresh for a write of 14 kB after a pause, and for 8 s | 2, 58 | 8, 63 | 5, 60 | 48, 255 |

Permanent BBR mends boards, but slows steady streams. The last column gained nothing from either, so the rule that was kept drops the pause: any large write starts BBR afresh, at most every 250 ms, unless earlier bytes still wait.
That rule was not run on this workload, nor on a full link. The simulator models only CUBIC.

The kept rule ran on `audience.toml` with 7% boards and 4% long lists, 2,000 subscribers and 60,000 trades/s. Each pair ran at the same time, with one build and a temporary switch. The first pair switched only BBR, and the others all the changes of this entry.

| Four pairs | Before | After |
|---|---|---|
| Browsers' boards, excess p50, ms | 53, 53, 49, 57 | 13, 10, 19, 23 |
| p90 | 94, 102, 90, 99 | 45, 40, 52, 63 |
| p99 | 156, 158, 169, 186 | 176, 71, 98, 246 |
| Browsers' long lists, excess p99 | 167, 154, 126, 156 | 89, 59, 88, 126 |
| The report's p99 for boards | 275, 212, 228, 249 | 229, 152, 190, 311 |
| For long lists | 301, 220, 195, 232 | 184, 233, 216, 260 |
| Held | 1,780, 2,000, 2,000, 2,000 | 2,000, 2,000, 1,996, 1,780 |
| Relay cores | 0.271, 0.215, 0.216, 0.237 | 0.272, 0.208, 0.235, 0.263 |

The cores were full in 38 of the last run's 40 seconds. The four who were not held in the third were unserved after the ramp, which was not traced.
For long lists the report's p99 is well above the trace's. Only the report counts the first results of those who joined late in the ramp, which probably explains that.

## Repairs

| Change | Its own gain, in the simulator |
|---|---|
| Ping the stream for any late query on it | A lost last packet costs under 150 ms, where it cost 230 |
| Ask for holes 5 ms after the last fragment, plus the time that the train took | A hole costs 46 ms, where its timer and a round trip made 70 |
| Wait 30 ms and the train's time for the last fragment of five or more | It costs 71 ms, where its timer and a round trip made 150 |
| Ignore fragments of a train that has just been repaired | A late fragment causes one repair. It used to look like a new train, and caused a second |

The example `trains` shows them together, on one seed.

| Train | Far p99, ms | Mixed p99, ms | Mixed, % late |
|---|---|---|---|
| 2 kB | 115 to 90 | 111 to 110 | 0.28 to 0.28 |
| 12 kB | 120 to 95 | 155 to 142 | 0.39 to 0.41 |
| 24 kB | 124 to 99 | 228 to 270 | 0.81 to 1.13 |
| 38 kB | 157 to 124 | Never came, either way | 35 to 36 |

## First windows

A subscriber now estimates the window from its first train, and fetches the rest by stream if that is over six trains. Only windows that are proven from trades are estimated, since the pieces of other windows cover very unequal times.

| A first result of 260 kB, simulated with CUBIC, ms | p50 | p90 | Longest of 40 |
|---|---|---|---|
| By trains | 466 | 510 | 1,063 |
| By stream | 337 | 421 | 868 |
| With TCP blocked, after giving the stream 600 ms | 1,107 | 1,152 | 1,791 |

The first version had no way back to trains, and a subscriber whose TCP was blocked then got no result.

Three pairs of `desks.toml` had 2,000 subscribers, of whom 45% joined within 6 s, and 200,000 trades/s. First results took 1,025, 1,098 and 1,110 ms at p99 before, and 729, 716 and 850 after.
The market's large trades waited 173, 203 and 282 ms at p99, and then 165, 191 and 204. All held everybody, except the third old run, whose heads took 204 ms.

**On a narrow link the streams are harder on others.** In the simulator's test of stopped readers, ten such windows start together. Of the others' results 0.4 to 4% are then late, against under 0.1% before.
When the readers later catch up, up to 14% are late, against 15 to 47%, and the readers are fresh after 11 s, against 14 to 24. The change was kept for that balance.

## Not built

- **A parity fragment.** It would add 4 to 6% to a train's bytes, and save 46 ms for one train in ten. The late results were not trains.
- **Keeping results of up to 44 kB on trains.** At 38 kB they beat CUBIC on a far path, with a p99 of 124 ms against 237. On mixed paths 36% were late, against 12%.
- **Several trains for each request.** They would overflow a socket's default buffer unless they were paced, and only the last could be repaired.
- **A shorter least timeout for TCP.** By estimate it gains some 30 ms over the ping, for one result in 200.

## Wrong guesses

- That repairs of trains decided the p99, or the relay's order of work. TCP's window did.
- That BBR could simply stay on.
