# Kinds of trade

## The problem

A real tape holds odd lots, blocks and closing prints that repeat earlier volume. While every print counted toward every column, the proven high, low and close seldom matched the published ones.
A kind had to be provable without changing what is hashed, and had to cost nothing on a feed without kinds.

## Options

| Option | Outcome |
|---|---|
| A field in each trade, used as a filter | Not built. It changes what is hashed, and makes every plain query a filtered one, with a window of an hour at most |
| A lane for each symbol and kind, named by the symbol and then the kind | Given up. Such names sort between the regular symbols, and an old symbol that holds the separator would become a kind |
| The same lanes, named `U+001F kind U+001F symbol` | Chosen. Each kind is one range of the directory, and regular symbols keep their neighbours |
| One market lane for all kinds | Given up. A whole-market query could use its totals only if they held no other kind, and nothing could prove that |
| A market lane for each kind | Chosen. Lane 0 holds only regular trades, so old queries of the whole market keep their proofs |

A flag in the logged row says that a trade has a kind, and its name does not. So an old log replays to the same heads even if its symbols look like these names. `vectors/v2/marked-symbols` is such a log, made by release 0.3.0.

The price is that a relay of 0.3.0 cannot rebuild an epoch that has a kind. On real processes it logged that, accused nobody of a fork, and followed again once upgraded. That is why kinds wait for `tickproof kinds enable`.

## Keeping kinds from earlier clients

At first only an upgraded relay kept kinds from a client of 0.3.0, by refusing its query. We guessed that a relay of 0.3.0 would simply stop. On real processes it started again from each checkpoint and served from there.
With one regular trade of 100 and one odd lot of 7, the client then verified a count of 3 and a volume of 114, for the whole market with bounds on price and quantity. It had added the odd lot's lane and that kind's market lane.
Its board had a row for the odd lot, as if that were a symbol.

| Option | Outcome |
|---|---|
| A checkpoint that 0.3.0 cannot read | Not built. It stops an honest relay, but a lying one could still send the proof |
| Another format of head once a feed has kinds | Not built. Every earlier client would stop, even one that names its symbols |
| Another hash for every name that reads as a kind's | Not built. An old log with such a symbol would replay to other heads |
| A hashed byte that is no text, before the names of true kinds | Chosen. No relay can make an earlier verifier hash it, and an earlier relay cannot read it in a checkpoint |

It costs one byte for each such name in a first result, and nothing on a feed without kinds. Against a relay whose refusal was taken out, the client of 0.3.0 rejected all five shapes that we tried.
It still got right results for named symbols, absent ones and the whole market's trades. A relay of 0.3.0 now stays stale, and asks for a checkpoint about six times a second until it is upgraded.

Python's `Trade` first had the kind as an eighth field, and each frame a `kind` column. That broke a program that unpacks a trade or appends a frame to an existing table. Now only a query that names other kinds gives them.

## Old symbols that look like lanes

The verifier first took a lane's kind from its name. So a symbol that 0.3.0 had signed as `U+001F odd U+001F A` was left off boards. We guessed that this was all, but the code showed more:
a query for odd lots of `A` counted its trades, and the whole market's trades showed it as an odd lot. `kinds enable` also passed a feed whose old symbol looked like a kind's market.

| Option | Outcome |
|---|---|
| Take the kind from each name's own fence | Not enough. A symbol's leaf has no fence, so that earlier clients can use it to prove another symbol absent |
| Put a fence in those leaves too | Not built. It changes the heads of feeds with kinds, and earlier clients could not prove some symbols absent |
| Read every name as a symbol until the proof shows one fence | Chosen. A proof opens a kind's market lane before it counts or skips that kind. Nothing that is hashed changes |

The price is one more lane in each update of a query that names symbols of another kind, or that walks every lane of a feed with kinds.
Such an update also rests on the head, and no longer on a signed node. In the market below, one symbol's `vwap` takes 860 B for odd lots and 992 B for both kinds. The table's figures are from before this change.

## What it costs

These are three runs of `cargo run --release --example proofs -- texts 100000 1000 PERCENT QUERY…`, on a machine with a load average near 80. The market has 100,000 trades a second and 1,000 symbols.
Each query has `WINDOW 1m EVERY 1s`, and the bytes are the mean of a minute's results after the first.

| | No odd lots | Half are odd lots |
|---|---|---|
| Indexing, building and signing an epoch (ms) | 6.8, 7.0, 5.5 | 9.7, 9.8, 8.4 |
| The same at 1,000 trades a second and 50 symbols (ms) | 0.19, 0.15, 0.13 | 0.24, 0.24, 0.17 |
| One symbol's `vwap`, regular (B) | 224 | 247 |
| The same for both kinds | 807 | 585 |
| The market's `vwap`, regular | 310 | 289 |
| The same for both kinds | 310 | 936 |
| Every symbol's `vwap` and `volume`, regular or for both kinds | 12,046 | 21,405 |
| Every symbol's `close`, regular | 7,130 | 12,310 |
| The same for both kinds | 519,808 | 940,888 |

A named lane that does not exist is proven absent in each update, which costs more than following one that does. A table holds the rows of all kinds, so a regular board pays for the others.
A table does not say which of two lanes traded last, so a pooled `close` walks every lane. That is the worst gap: 73 to 76 times the bytes here, and 19 to 27 times with 50 symbols. Closing it means changing what tables hash.

| Publishing to one local node (s) | No `kind` column | Half are odd lots |
|---|---|---|
| 10 rows, by the command or Python | 0.06 to 0.10 | 0.09 to 0.11 |
| A million rows, by the command | 1.19, 1.24, 1.15 | 1.59, 1.59, 1.56 |
| A million rows, from a DataFrame | 0.98, 0.95, 0.85 | 1.30, 1.55, 1.22 |

Without kinds, `proofs workloads/small-market.toml 100 10` took 5,439 million instructions before and 5,468 million after. Its subscribers took 1,550 and 1,561 bytes a second, and those of `desks.toml` 4,413 and 4,390.
The later build also has [sessions](since-and-last.md) and [stints](stints.md), and the three were not measured apart.
