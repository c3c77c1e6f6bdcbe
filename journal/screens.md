# Skips, pauses, tapes and bars

## The problem

After five minutes offline a watchlist replayed 304 old results before a current one. A hidden tab cost as much as a visible one, a tape of 50 trades cost its whole window, and each chart joined its past to its forming bar by hand.

## Options

| Question | Option | Outcome |
|---|---|---|
| How is a mode asked for? | An option of each client's `subscribe` | Not built. Five interfaces, the cursor, recordings and workloads would each need a field |
| | A clause that ends the query's text, and that relays are not sent | Chosen. It also keeps a recording's skips from excusing the gaps of a query that takes every result, since the two differ in meaning |
| Who decides to skip? | The relay, when a cursor is old | Not built. Relays of 0.5.0 would not, and the verifier would have to judge a relay's choice |
| | The subscriber, by its own clock | Not built. A clock that has jumped would ask for a result from the future, and the result would come before the nonce that makes it fresh |
| | The subscriber, once a nonce shows the present | Chosen. The local clock only takes the query off the line, which is harmless. It costs one round trip |
| When does it stop asking for old results? | When a signature shows that they are old | Not built. By then the relay has begun to send them |
| | After 3 s | Chosen. At 2 s a slow failover would pay for a first window, which costs more than its catch-up |
| Is a late first window given up? | After 3 s too | Not built. One that takes 9 s on a slow link would never end |
| | Only once all relays are silent, and ever more slowly | Chosen. The time that it took is then allowed for the results behind it |
| Where does a tape start? | The relay says | Not built, since it needs a new message |
| | Fetch ever longer windows | Not built. A burst just beyond the last guess costs all of its trades |
| | Count windows first | Chosen. 2.3 kB against 45 kB for 50 of 6,000 trades, and 7.4 kB if they ended 9 s ago |
| Which past bars? | Replay `SINCE` with one result a period | Not built. A busted spike would stay in its bar, however often the chart was loaded again |
| | A fixed interval `AS OF` the step before the live result | Chosen. A second hidden query, whose one step is the gap, tells of amendments to bars that were already shown |

Recordings cannot hold bars. A bar that was fetched after a bust differs from the same bar as it ended, so two joined runs would look like two histories.

At first, amendments were told after a skip only if the first window showed them anyway. The hidden query that bars use opens every lane again, which would take a watchlist past 20 kB.
But a first window of `FROM trades` shows none. On real processes such a tape came back from an outage with busted trades on it and no word of that, and a whole market's aggregate netted them untold.
Those two kinds of query now run the hidden query too, and a watchlist of `amended_trades` costs what it did. Recordings do not hold its proof.
Running it before every first window made a search among slow relays take 16 to 19 s in place of 4 to 6. It now runs after the first window, and only if that shows a log with a notice since the gap began.

The time that a first result took was at first counted from the end of its hidden queries. If those and the first window each took over 3 s, the result was too old when it came, and the query started again.

The hidden queries of bars at first ran side by side. A token with `max_queries` of 1 then ended a chart at its first pause, so they now run in turn.

## Back from five minutes offline

Twenty symbols with `last`, `prev_close` and `volume` since 09:30, each second, behind 1.6 Mbit/s and a round trip of 150 ms. The times run until a fresh result.
Chromium ran over TLS and a line of real TCP, against a development build with 1,000 symbols and 600 trades a second, on a busy machine. The runs overlapped.

| | Every result | `LATEST ONLY` | The same, with no `online` event |
|---|---|---|---|
| Chromium, time | 1.63, 1.71 and 1.91 s | 0.77, 0.86 and 0.88 s | 1.10, 2.74 and 2.94 s |
| Chromium, bytes of messages | 176 to 182 kB | 10.8, 11.1 and 14.6 kB | 15.2, 17.8 and 19.6 kB |
| Simulated browser, 200 busier symbols | 7.9 s and 1,189 kB | 0.84 s and 19.1 kB | |
| The same by datagram | 5.0 s and 668 kB | 0.65 s and 17.5 kB | |

Without the event, most of the wait is the search's pace of one connection in 2.25 s. A list of busy symbols can pass 20 kB, since a skip costs a whole first window. Going on from the totals that the query holds would be cheaper, and was not built.

## A crowd after a cut

800 subscribers with watchlists and single symbols' figures, four in five of them browsers, were cut off for 30 s of a run of 45 s. There were two relays, 5,000 trades a second and round trips of 20 ms.
A development build ran on three cores of a machine whose load was near 100, so the times are rough. The runs alternated, and the benchmark measured no stolen time. It called the third run without the clause limited by the machine.

| | Every result | `LATEST ONLY` |
|---|---|---|
| From the cut's end until results are on time | 10.3, 2.1 and 8.6 s | 1.7, 2.2 and 2.4 s |
| Results that came stale | 58,648, 58,645 and 58,645 | 27, 172 and 282 |
| Bytes a second for each subscriber, over the run | 1,049, 1,005 and 1,137 | 769, 824 and 866 |
| The relays' cores, over the run | 0.167, 0.167 and 0.189 | 0.161, 0.155 and 0.152 |

No result was wrong, repeated or skipped untold.

## What went wrong

- A resumed query at first took only recent signatures, as a query of the past does. A relay proves the last few seconds against their own epochs, so a pause of about 5 s never ended. Pauses of 3 s and of 100 s both passed.
- The first search for a tape's start interpolated and halved by turns. It took 26 counts for a burst half an hour old, and 11 for a market that had slowed. Going by the newest trades' rate, and halving only where there are none, takes 16 and 3.
- A key that was rotated in a history which an unnoticed rollback then lost left the test's subscribers waiting, since they had retired the only key that still signed. The test now rotates before the image is made.
