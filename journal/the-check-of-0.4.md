# An independent check of release 0.4.0

## The problem

This release adds recovery, kinds, `SINCE`, `last`, expressions, `ON CHANGE`, amendments, `serve` and regions. The [audit](../docs/audit.md) grew with those features,
so it could share their authors' misreadings. Its long run also has no reader of `serve`, no regions, only one liar, and no restore that gives trades up.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Extend the audit | Its oracle would not have been a second opinion |
| Adapt an earlier throwaway checker | It knew none of the new features |
| Write a new recorder and judge from the manual | Chosen. A mismatch then shows a fault in either the product or the manual. It is not kept in the project, which has three rigs already |

## What was done

Each node had a network namespace of its own, and everything shared three cores of a busy machine. Publishers sent about 2,200 trades a second.
The command, Python, JavaScript and readers of `serve` followed 17 queries. The judge compared the whole feed with the rows that were sent and their acknowledgements, and then worked out every result with whole numbers.

**Faults.** For 100 s, members and relays were killed, paused, cut off, and brought back with old or empty disks. Two relays lied, one was overloaded, and clients were killed and resumed.
Then one region was cut off, all members crashed, all members lost their disks, and a second restore gave up three seconds of trades.

**The upgrade.** A running network of 0.3.0 was taken through the changelog's steps, except for systemd and the alert rules, with streams, cursors, recordings and backups in use. It was then restored from a backup that 0.3.0 had begun.

## What it found

| Run | Seed | Trades | Amendments | Results | Outcome |
|---|---|---|---|---|---|
| Faults, three members | 1 | 267,604 | 721 | 82,405 | Nothing lost or wrong |
| Faults, five members | 6 | | | | Not judged: a liar crashed, and `recover` rightly waited for it |
| The same, restarting a liar that crashes | 6 | 266,280 | 696 | 70,559 | Nothing lost or wrong. A liar crashed again |
| Upgrade, three runs | 1, 6, 6 | 144,300 each | 70 to 84 | 23,446 to 39,037 | Nothing lost or wrong. Old clients worked until they were told to upgrade |

In six seconds with no fault, the slowest acknowledgement took 165 ms in one run and 288 ms in the other. The judge caught all 18 faults that were planted in each record of faults.

**The liar's crash was in the real prover.** A cursor of `LIKE … GROUP BY symbol` that held a window, named no route and lay between two steps was checked as a cursor of lanes.
The prover then chose the board, slid its tables by a whole step, and read past the newest epoch. The format lets any subscriber send such a cursor to an honest relay.
The liar's `skip` mode made one by accident. A value must be checked against the plan that will use it, and not against the plan that it arrived with. Since d8e0c49 such a cursor is proven by lanes.

## Wrong guesses

- Python and JavaScript seemed to withhold changes after a rewrite. Their `unchanged` events had no `timeline`, unlike the command's, so the judge had compared them with the history that was given up. They have it now.
- Two subscribers seemed to hang. One was an old client that the script had failed to upgrade, and the other had an `ON CHANGE` query with nothing to report.
- The judge first missed a planted lost trade. It had been planted as the feed's last trade, and was moved to one whose acknowledgement is certain to be in the record.

## A second check

The first check had no browsers, TLS, named time zones, replaced members or full rate, and the signing thread, the forest and the verifier changed after it.
So a new recorder and judge were written from the manual, by someone who wrote none of those changes. The truth is again the rows that were sent and their acknowledgements.

| Promise | What the judge requires of the record |
|---|---|
| Exact | Each result, receipt and recorded result equals what the truth gives for its window and timeline |
| Kept | Each row is one trade, in order, and sequence numbers have no gap. In six seconds with no fault, no acknowledgement takes 500 ms |
| Fresh | No fresh result is over 2 s old, and a query that gets nothing is told that it is stale. The recorder allows itself 0.3 s and 0.7 s, and excuses a client that it has paused |
| In order, once | Each result is one step after the last, across kills and resumes. `ON CHANGE` withholds no change, and a resumed list repeats no trade |
| Honest under load | Only liars are rejected, although one honest relay is always overloaded. No node or client ends by itself |
| Amendments | A result tells of just those of its last step, and tells every subscriber the same |
| Rewrites | Whoever saw trades that were given up gets `rewritten` before the next result. Nobody gets it without a recovery, except as [`serve`](../docs/serve.md#resuming) allows |
| Recordings | A resumed recording verifies, and holds every result that was printed |

**Faults.** Three members, three relays, two liars and the archive carried about 2,200 trades a second. Nodes were killed, paused, cut off in several ways, and brought back with old or empty disks.
The leader was replaced, the key was rotated, and all members crashed. At the end a restore gave up 2,000 trades that subscribers had seen, while five subscribers were away.
The command, Python, Node and a page in Chromium followed the feed, some over TLS, and were killed and resumed. Four queries named a time zone, and two of those began a new day during the run.
Readers of two `serve` processes dropped their connections at any line and resumed at either, and Chromium's own `EventSource` read from one of them.

**The upgrade.** A running network of 6400c78 was upgraded in the changelog's order, with streams, cursors, recordings and backups in use. Old trades were then amended, and the members were restored from a backup that the old release had made or begun.

**The full rate.** One publisher offered 400,000 trades a second in 1,000 symbols for 18 s. The leader and a relay were killed, and the other relay was paused.

| Commit | Run | Seed | Trades | Amendments | Results | Outcome |
|---|---|---|---|---|---|---|
| 8c5abe6 or earlier | Faults | 1 | 218,500 | 663 | 35,043 | Nothing lost or wrong. A liar crashed |
| 8c5abe6 | Upgrade | 1 | 92,500 | 104 | 12,947 | Nothing lost or wrong |
| 8c5abe6 | Full rate | 1 | 7,200,000 | | 8,118 | Nothing lost or wrong, but the busy machine took only about 180,000 trades a second |
| 3618f28, debug build | Faults | 2 | 218,500 | 711 | 35,185 | Nothing lost or wrong |
| 3618f28, debug build | Upgrade | 2 | 92,500 | 108 | 16,953 | Nothing lost or wrong |
| c028fef, debug build | Faults | 3 | 218,500 | 699 | 31,290 | Nothing lost or wrong |
| c028fef, debug build | Upgrade | 3 | 92,500 | 140 | 18,292 | Nothing lost or wrong |
| 624558d | Faults | 4 | 218,500 | 660 | 32,323 | Nothing lost or wrong |
| 624558d | Upgrade | 4 | 92,500 | 108 | 10,326 | Nothing lost or wrong |
| 624558d | Full rate | 4 | 7,200,000 | | 5,919 | Nothing lost or wrong. The feed averaged about 360,000 trades a second through the faults |

The slowest acknowledgement with no fault took from 142 to 211 ms. The judge caught all 15 faults that were planted in each of these records of faults.

### What it found

**A place that was moved was told of the wrong amendments.** Reading found this, and no run did. Since c894e54, a query with a time of day tells of the amendments since its own last result, because other zone rules may have chosen that result.
It believed any mark. So a cursor that had been moved forward was told again of the step before, and a place after an epoch with no result missed part of its step. Since 4a6eb67 a mark counts only if some rules make it the result before.

A made-up epoch can still look like such a result, and `serve` then gave the shortened result to other readers. Since c7857bc it proves that result again for them.
Once a result depends on its subscriber's past, each place that shares results must be looked at again.

**The liar crashed** when it swapped a prefix for the whole market, because its plan still took names for prefixes. No query gives an honest relay such a plan. It has not crashed since 435e6a0.

### Wrong guesses

- Python's publisher seemed to lose acknowledgements, which spoilt the first record of faults. It does not repeat those of rows that were in flight at a kill. The judge now takes their numbers and times from the feed, where each must be once. There were from 150 to 3,281 in a run.
- A list seemed to tell of the wrong amendments. A step that spans two pages gives them in the order of their trades, and the judge had expected the order of time. Each trade's own amendments were in order.
- A reader of `serve` got `rewritten` after a plain restart. It had been cut off between a result and its longer id, as the manual describes.

## Not checked

Neither check had crowds, separate machines, power loss, wrong clocks, a change of a zone's clocks, proxies, or a browser other than Chromium. Of regions, the first checked only that subscribers outlast the loss of one.
