# The shapes that cost most

**Problem.** Proofs had been tuned on the standard mix. `heavy.toml` took 7.0 relay cores for 12,000 subscribers, `audience.toml` took 5,800 B a second for each subscriber, and one symbol's update took four times its usual bytes on a quiet feed.
Nothing that is hashed was to change, and in the end the verifier did not change either. [Wide markets](wide-markets.md) have their own entry.

Bytes below are exact. Times come from one to three cores of a machine with a load average of 50 to 300, where two runs of one build could differ twofold.

## A board with a `side` filter

Tables hold no sums by side. So such a board opens every lane, and reads a summary for each epoch of the pages that a window's edges cut. For 2,500 symbols that is 4.6 to 6.6 MB a result.
The benchmark showed 13 to 19 MB, probably because late subscribers asked again. Each of them had its equal bundle proven anew.

| Option | Verdict |
|---|---|
| Share among one live thread's jobs, with no lock | Each live thread would still prove it, and a cancelled job would have to hand its followers on. Not built |
| Keep bundles for one view, as the live threads did | A proof takes about an epoch, so most askers would come too late. Not built |
| **Keep them for 3.2 s, for all threads** | Kept. The first asker proves, and the others wait for it and copy the bundle under their own query's id |

A bundle is given from a later view only if that view remembers its head, and has the same key and stint.

In one profile of each build on `heavy.toml`, the threads that prove jobs took 0.64 core for 1,500 subscribers before, and 0.06 for 2,000 after. The whole relay took 0.79 and 0.42.
At its full size, in one run of 2b264ea7, the workload took 1.93 cores. That build also shares [live updates](cohorts.md) and paces heavy jobs. **Its light groups were not held either,** with a wait p99 of 560 ms.
The report named the swarm and the machine as limits, and the host withheld one to five cores, so it is not known whether the relay would hold them.
Each subscriber still gets its own copy of the bytes. [Heavy jobs are paced](../docs/delivery.md#a-relay-under-load) by the memory that waits unsent, so one buffer for all would save only copies, which I put at 0.06 core for 120 boards.

**These subscribers cannot be held.** 120 boards are 700 MB at one instant, which takes 22 Gbit/s within 250 ms, and each takes 50 to 160 ms to verify.
Reading a page's epochs on one side of an edge, and taking the other side as the page's sum less those, would at best halve that. It needs a new rule in the verifier, and was not built.
They were later held by [sending their steps ahead](boards-ahead.md).

### What sums by side would gain

Kinds of trade already have lanes and table rows of their own. So a prototype published the same 400,000 trades a second with the kinds `buy` and `sell`, and asked for `kind = 'buy'` in place of `side = 'buy'`.

| `volume` over a minute | As signed today | With lanes and rows by side |
|---|---|---|
| A board's first result | 6,611,678 B | 114,468 B |
| Its later results, every 10 s | 5,651,910 B | 41,217 B |
| To prove one of those, in two runs | 259 and 299 ms | 4.7 and 4.9 ms |
| To verify it | 91 and 95 ms | 0.7 and 0.6 ms |
| One symbol, every second | 1,768 B | 240 B |

That is 137 times for a board and 7 times for one symbol, so it should be part of the next change to what is hashed. Whole lanes are not needed for sums: two more columns in a table and in a lane's totals would do, one for each side.
Prices by side would also need tiles by side. The prototype's rebuild took 15.1 ms an epoch against 14.3, but it lacks the lanes of both sides together, so that is not the cost.

## First windows of large trades

These are unchanged, at about 1 MB for two minutes of up to ten busy symbols. A size bound opens the top tier of nearly every segment of a busy symbol, and each shows a summary and several digests.
Only a signed list of each page's largest trades would spare those. Once boards were shared, all jobs together took a sixth of the relay's time, so this was left.

## Several queries of one subscriber

I had expected watchlists to be most of `audience.toml`. They were 47% of its bytes, and alerts were 34%. Queries that were due together shared one head and its paths, although each had a [signed node](signed-cut.md).
Up to eight now each go under their own node. More than that still share, since a thousand alerts take only about 105 B each that way.

| `examples/proofs workloads/audience.toml 1000 15`, B a result | Before | After |
|---|---|---|
| One symbol's figures, four to a connection | 405 | 225 |
| Candles, three to a connection | 568 | 331 |
| Alerts, four to a connection | 412 | 190 |
| Watchlists, two to a connection | 3,059 | 3,059 |

| Seeds 901 to 903, for a subscriber and a second | Before | After | With the finer cut of the next section too |
|---|---|---|---|
| Bytes | 5,841, 5,833, 5,814 | 4,404 to 4,426 | 4,353, 4,340, 4,331 |
| µs to prove | 31, 28, 24 | 26, 27, 36 | 28, 54, 29 |
| µs to verify | 234, 226, 226 | 452 to 460 | 472, 893, 513 |

The first and last columns were run alternately, and the middle one later.

**The price is the subscriber's time,** which doubles, to about 0.05% of a core. The benchmark's swarm checks each signature once for all, and so does not show that. No gain in proving was measured.

**The aim of 4,000 B is missed.** What is left is mostly watchlists' digests, all of which change every second. These are estimates from counts of nodes.

| Option | A list would fall by | Why not |
|---|---|---|
| Leave the leaves' own digests out of shared paths | 12% | No update could then be checked or recorded by itself |
| A signed node for each outlying symbol of a list | About 28% | 15 more signatures a second for two lists, and a new form in the verifier |
| Sides of a path in bits and not bytes | 2% | A new form for little |

## A quiet feed

A cut may take a tenth of its epoch's body, so a quiet feed has none, and each update has a head and a whole path. A patch allowed some signatures for each lane that traded in the epoch, if that is more.
These are the bytes of one symbol's `vwap, volume` every second, for symbols drawn by their volume and drawn evenly, and then the feed's bytes in an epoch.

| Trades a second; symbols | Today | 2 for a lane | 4 | 8 |
|---|---|---|---|---|
| 4,000; 200 | 486, 482; 5,669 | 123, 132; 16,232 | 123, 131; 16,296 | 123, 131; 16,296 |
| 2,000; 3,000 | 595, 540; 4,766 | 167, 229; 14,130 | 141, 178; 28,754 | 138, 170; 31,330 |
| 300; 300 | 503, 467; 1,317 | 164, 212; 3,401 | 137, 165; 6,189 | 123, 131; 10,432 |
| 30; 50 | 394, 369; 528 | 169, 194; 1,043 | 153, 174; 1,335 | 123, 129; 2,229 |

Four is the least that meets the aim of 200 B throughout. It costs the exchange 0.4 to 9 ms of signing in an epoch, and 21 to 24 ms in place of 7 on `chains.toml`.

**It is not in the product yet.** The simulator's small markets are quiet feeds, and with the smaller updates three of its quick tests failed.

| Test | What happened |
|---|---|
| `the_exchange_halts_for_three_seconds` | Recovery took 4.3 to 5.4 s, against a limit of 3 |
| `feigned_losses_do_not_bind_even_a_few_others` | The relay cut its rate |
| `the_operators_limit_binds_those_few` | The traffic stayed under half of the limit that the test expects it to reach |

A busy feed already has such small updates, so the first two may be faults of delivery that the simulator's larger updates hide. Their causes were not found. Keeping the old rule for the simulator alone would have gone on hiding them.

It was tried again on 60c5a433, which steers the rate anew. The last two tests then passed, and the first took 3.1 s. Two others failed by stream: `an_exchange_outage_opens_no_lease_and_ends_with_its_cause` and `half_of_the_relays_cannot_steer_a_crowd_more_than_by_dying`.

A third try, after bec5d981, also failed three tests. The halt took 3.6 s, the outage test failed again, and `twice_the_capacity_comes_within_two_seconds` left 0.445 of the capacity not held, against a limit of 0.35. The causes were not sought.

## Every shape through every client

`python/benchmarks/clients.py shapes` crosses four sets of columns with four filters and four scopes. It ran once, on 100,000 trades a second over 5,000 symbols, with the finer cut. These are ms of CPU for a whole process that takes ten results.

| Shape | Rows | Rust | `watch --json` | Python | Node |
|---|---|---|---|---|---|
| One result, for comparison | 1 | 3 | 7 | 115 | 464 |
| Every trade | 1,300,387 | 484 | 697 | 1,459 | 2,103 |
| A board of bars | 48,890 | 46 | 93 | 266 | 664 |
| **The same of one side** | 44,700 | 342 | 293 | 536 | 1,862 |
| The same above a price and a size | 3,346 | 40 | 76 | 226 | 810 |
| The market's VWAP above a price and a size | 10 | 23 | 42 | 168 | 626 |

No aggregate of one symbol or of a list of 50 took Rust over 7 ms. No client has a slow shape of its own. The worst for its rows is the board of one side in all of them, and its profile is mostly hashing.
The verifier walks so large a proof twice, so that a false one cannot take much memory. That was left, since sums by side would remove the proof.
