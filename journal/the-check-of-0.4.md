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

## Not checked

The check had no crowds, full rate, browsers, TLS, power loss, wrong clocks, named time zones or replaced members. Of regions, it checked only that subscribers outlast the loss of one.
