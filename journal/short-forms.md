# Fewer bytes from the same trees

**Problem.** [Format 2](small-proofs.md) missed its sizes in four places, by up to 10%: a size filter, watchlists, and on the aged market one symbol and an alert.
Nothing stored or signed was to change again.

Counting the verifier's reads on `desks.toml` showed where the bytes were, for a result whose window starts before its subscriber joined:

| Query | Bytes |
|---|---|
| Watchlist, 8,100 | Path 3,360. Lanes 1,130. Leaving edge 3,460: columns 1,490, digests 1,120, spans' labels 800 |
| Above a size, 2,860 | Rungs 800, digests 790, summaries 490, trades 380, forks 120, links and tags 100 |
| The market's large trades, 1,650 | Summaries 760, of which half were opened anyway. Digests 400, trades 290 |

On the aged market many subscribers' symbols have stopped trading. Those lie at the far end of the directory, where paths are longest and never change.

## Each mechanism's own gain

`examples/proofs workloads/desks-aged.toml 1000 40 900`, with one switched off at a time by a patch that was not kept. They were built on seed 11. Bytes are exact, and a blank is within 1%.

| Without | One symbol | Alert | Watchlist | OHLC list | Above a size | Large trades | A subscriber, B/s |
|---|---|---|---|---|---|---|---|
| Nothing | 154 | 164 | 6,806 | 4,252 | 2,369 | 1,175 | 4,000 |
| Held siblings | 189 | 194 | 7,755 | 4,767 | | | 4,470 |
| A long list's spans open with their parents | | | 7,081 | 4,411 | | | 4,090 |
| Opened summaries are left out | | | | | 2,413 | 1,529 | 4,184 |
| Links, lists and ladders in a byte | | | | | 2,427 | 1,192 | |
| Short rungs | | | | | 2,573 | | |

**Held siblings.** The cursor counts them, so any relay can work out which they are, and a failover costs nothing more. That needs one path for each anchor, so the verifier now
rejects a path that opens a pair for nothing. A relay looks for them only if a lane is idle. As first built, with the old paths written out and sorted, that doubled the time to prove a list.

**Short forms** are restored before they are hashed, so they add nothing to what must be right for a result to be. They do add [200 lines](trusted-crate.md#size) to the trusted crate.

**Two rules** changed what a subscriber holds, so a recording says which it was made under.

## The result

`tickproof bench WORKLOAD --subscribers 2000 --exchange 1`, all on three cores of a busy machine. Every result was checked. Where few were held, the bytes include repairs and catch-ups.
The two worst runs on `desks` were repeated, and [that release's figures](figures-of-0.2.0.md#proof-sizes) have the second of each.

| Workload, seed | Held | One symbol | Alert | Watchlist | OHLC list | Above a size | B/s |
|---|---|---|---|---|---|---|---|
| Aim | | 190 | 200 | 7,700 | 5,300 | 3,000 | 4,900 |
| `desks`, 901 | 0 | 176 | 178 | 7,524 | 4,703 | 2,888 | 4,427 |
| Again | 0 | 173 | 178 | 7,447 | 4,676 | 2,894 | 4,310 |
| 902 | 2,000 | 172 | 187 | 7,337 | 4,630 | 2,676 | 4,368 |
| 903, with waits of up to 7.5 s | 0 | 170 | 158 | **8,507** | 5,187 | 2,897 | 4,538 |
| Again | 0 | 174 | 177 | 7,643 | 5,044 | 2,797 | 4,379 |
| `desks-aged`, 901 | 2,000 | 171 | 173 | 6,816 | 4,264 | 2,113 | 4,059 |
| 902 | 1,420 | 169 | 177 | 6,530 | 4,124 | 2,072 | 3,989 |
| 903 | 0 | 170 | 162 | 6,761 | 4,432 | 2,215 | 4,067 |

`kestrel.toml` took 1,682 B/s, against an aim of 1,800. Without sockets, a catch-up of 1 or 10 s at another relay still takes at most 1.00 times the bytes that it replaces, in every class.
A row for every symbol above a size, over two minutes of 100,000 trades/s, starts with 5.6 MB, and the same without groups with 24 KB.

## Two bounds over the whole market

Such a first window now goes by every lane. Most symbols lie wholly above or below the price, and their ladders settle the size. `examples/proofs sweep N`, for `count, vwap` over 60 s:

| Symbols | First result, MB: by the market | By lanes | Each second while that window leaves, KB: by the market | By lanes |
|---|---|---|---|---|
| 300 | 7.3 | 0.50 | 119 | 179 |
| 1,000 | 11.8 | 2.26 | 194 | 333 |
| 10,000 | 23.4 | **18.6** | 386 | 585 |

At 1,000 symbols both formats took 15.0 MB and 247 KB before. So a first result is cut sixfold there, and **not at 10,000**, where most lanes are too quiet for ladders in a minute.
It is partly a loan: trades that were not sent at first are opened as they leave. Over the first minute the sum is 22% less at 300 symbols, 5% less at 1,000 and 15% more at 10,000.
It was kept because by lanes a first result grows with the logarithm of the window, and a fixed interval has no leaving edge.

**Later results are cut by only 1.27, and these trees allow no fivefold.** A window's edge cuts a page, and below a page the only sums by size are the market's, which ignore price, and those of
segments with over 48 trades. So each symbol on the matching side shows a ladder's leaf or its trades in every such epoch. The leaving edge above does just that by lanes, and takes 139 KB a second against the
market's 194; a fifth of the old figure is 49. Only more signed sums would reach it: ladders inside the market's tree, at [one more tally](rebuild-cost.md) of every trade for each level.

## What lost

| Option | Gain | How known | Why not |
|---|---|---|---|
| No turnover in a rung whose side has one price | None | Built | Orders sweep several levels, so a busy side never has one |
| A static Huffman code over all but digests | 10% above a size, 4% of a list | Entropy of real proofs, before the short forms | A pass over every byte, at both ends |
| Deflate | 10% and 2% | zlib on real proofs | The same, and slower |
| One piece of a leaving page as its total less the others | 4% above a size | Modelled | A new argument of soundness |
| A second directory each epoch, salted, with digests of 16 bytes | 26% of a list | Modelled | Every node hashes it, and forging would rest on the salt |

**Lists stay far from the goal of 3,000 B.** With no leaving edge at all, 28 symbols take 4,760: about 100 digests of path and one for each lane, all of which change every second.
Only shorter digests or more signatures would lower that, and each signature costs a subscriber about 50 µs.

## Checks

A second reading, by a model that did not write the code, found no wrong result, and two costs. A false frame of one-byte summaries took four times as long to reject as any before, so a proof now needs two bytes for each node.
And a relay could prove a board of sums by lanes, which made a subscriber keep 153 MB for 145 KB. That is refused now. **A board of prices still takes lanes,** as it must just after an upgrade,
so a relay can still make it keep about 300 bytes for each symbol and step.

The property test for two bounds found that a bundle could put a query's second update before its first.

Four fuzz targets ran for one to three minutes each, and found nothing: 129,000 updates, 76,000 bundles, 1.2 million cursors and 464,000 frames. Sixty-six chosen mutants of the new checks were tried against the quick tests alone,
and 5 survived. Those in `Coding::lengthen` and `Pass::keeps_lanes` got quick tests, and the second walk in `Walk::proven` has a slow one. No survivor was tried again.

Verifying the mix took 454 to 475 µs a subscriber a second in the calmest runs, and 416 to 462 before, on a busy machine. Format 1 took 692 to 812.
