# Publishers' progress is signed

## The problem

A bridge from a message broker died 8 s before a settlement window ended. The receipt verified with 1,214 of the venue's 1,987 trades, results stayed fresh, and `status` passed.
Every proof was right, since the exchange had signed nothing more. Only the publisher knows whether there was more, so it must say so, and a relay must be unable to hide its silence.

Three things had to hold together. A live update may gain no signature and 1% of its bytes, which is 44 bytes a second over 7 signatures. A result that is proven a month later must get the same verdict as a live one. And a receipt must state the exact lag at its edges, which changes in every epoch.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| A trade of a reserved kind in each epoch, read like any lane | Every query would open one more lane. That is hundreds of bytes in an update, and one signed node no longer covers it |
| A stamp beside the stint's, as one more sibling | It takes 3 bytes where it is held, but 33 under shared paths and tables. The stint's own stamp has no free bit. An old subscriber would also ignore it silently |
| The lag itself in every signature | It says nothing of an earlier epoch, so a result under a later head has no verdict |
| The signed head of the result's own epoch | It is a second signature, perhaps by a retired key or of a lost history |
| A hash chain of lapses, like stints | It gives no lag at an edge. A publisher that hovers at the limit makes 40,000 lapses a day, which every checkpoint and every old proof would carry |
| A *standing* in every signed string, and a *word* for each epoch in the tree of tables | Chosen |

The standing names the run of like epochs that the signed one lies in, and where the lapse before it ended. That settles any window that ends in the run, so a live result needs nothing else.
It travels in the anchor and not in the subscriber's state, so cursors did not change. A later kind of signature only has to append the same bytes.

Each word repeats its epoch's standing, so one word settles a whole run and no chain is walked. The tree of tables was already append-only, stored with each page and provable from every head.

The operator's settings ride in the body at each change and each page's end. A recovery then reads them from the history that it takes back. The other way was to halt until the operator names the publishers again, which is one more step in a disaster.

## What it costs

These are from `SIGN_PROGRESS=1 cargo run --example proofs -- workloads/audience.toml 1500 10 SEED`, alternating with the same run without it. They leave out packet headers and proofs of time.

| Seed | A subscriber's bytes a second, without | With | More |
|---|---|---|---|
| 3 | 4,334 | 4,356 | 0.51% |
| 4 | 4,361 | 4,383 | 0.50% |
| 5 | 4,394 | 4,416 | 0.50% |

The smallest live update grew from 188 to 191 bytes, and a board's from 45,690 to 45,760, since each path from a table passes a word. The feed grew by 13 bytes an epoch. The machine was too busy to compare times.

In those runs a standing took 3 bytes. It counts the run's epochs, so it takes 5 after 15 hours without a lapse, which by calculation is 0.83%. After a first lapse it takes one byte less.
It passes 1% only if a source was named anew hours after a lapse, and has then kept up for half a day: 7 bytes are 1.2%.

## Rules that took a second thought

- **An epoch is behind if either of its edges is.** With only its end, the epoch in which the backlog lands would have counted as kept up.
- **A window that holds a lapse is flagged even if it holds all of it.** Its sums may then be right, but no signed fact shows that, since a late trade has no time of its own. It is called `late` and not `behind`, so that a screen of 24-hour figures can tell the two apart.
- **A report from the future is mirrored into the past.** Taking it as it is would let one wrong time hide all later silence, and clamping it to the present would hide a clock that runs ahead.
- **Revoking a publisher does not retire it.** A recovery revokes every publisher, and must not make the feed look complete.
- **Taking history back forgets the log's reports.** They may vouch for trades that this history lacks.
- **Old subscribers are refused at the door.** They cannot read even a proof of time, so they never get as far as a query that could be refused.

## Several streams of one publisher

At first a publisher's furthest report counted. With two bridges under one publisher and one of them killed, 12 of 12 receipts passed as `kept_up` without its fills.

| Option | Outcome |
|---|---|
| Wait for every stream that has ever reported | Not built. Each new day's stream would need the operator |
| Forget a stream that ends cleanly | Not built. A bridge that dies closes its pipe, which is a clean end to `publish` |
| Refuse the second stream that reports | Not built. Its trades would be missing, and the first would still vouch for them |
| Count the furthest few, by their number alone | Not built. One source's old stream would stand in for another's dead one at a change of days |
| **A new stream succeeds the last, until an earlier one reports again. Then all count** | Chosen. One source needs no operator, and a mistake shows as a lapse |

The checksums of those streams' names ride with the settings, so that a stream which stays dead after a recovery is still missed. A source that died before another's first report looks like its predecessor, and nothing can tell them apart.

The settings' versions count changes, so they say nothing where two histories have parted. A restore from a backup of a history that had been given up brought its settings back, and silently dropped a required publisher. The signed history's now win there.

## What is weaker than it sounds

The first two paragraphs are superseded by [silence-is-no-word](silence-is-no-word.md).

A query with a step of an hour has no update to learn from. So an honest relay sends it the bare head, twice by datagram. A lying relay can withhold that until the next proof of time, since only a steady stream of signatures would show the omission, and that would cost every quiet subscriber bytes. It cannot change a result.

Those heads were at first sent only when the standing changed. After an outage it changes in an epoch that is seconds old, whose head subscribers rightly ignore, so one on a stream heard 2.1 and 5.1 s after a live query did, in one run each.
The relay now starts its rounds again while the feed gains on the clock, and the same runs gave 0.5 and 0.1 s. During the outage itself such a query hears nothing.

The exchange believes its publishers. One that reports from its own clock while its source is stuck looks healthy.

## A side effect

A query's plan gained the edges of its interval. The liar of mode `any` draws its lies from a hash of the plan, so the simulated crowds met other lies, and `the_displaced_soon_get_past_slow_liars` then measured 559 ms against its limit of 550.
With the new field left out of that hash it passed. That change was not kept, since the miss is real for those lies.
