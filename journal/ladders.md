# Sums by size and by price

**Problem.** A bound on quantity cuts nearly every summary, so an aggregate under it read most trades: 21 KB a second for one symbol, and 2 MB for its first window.

**Choice.** A summary gets a second child, a *ladder*: the same trades' sums in rungs, as a search tree that forks near the median trade. Rungs are single prices, or quantities of two
significant digits, whole ones under 1,000, and what lies between two of those. A bound inside a rung falls back to the trades. On the model, rungs at 1, 2 and 5 missed most bounds.
The two figures fell to 2.7 and 8.3 KB ([method](small-proofs.md)). With fractional sizes a later result takes 6.8 KB, as there are more rungs and each is longer.

**Prices under a size bound** would still have read the trades. Four prices on each rung would lengthen every ladder. The *extremes* are a list beside it, of only the trades that beat all larger ones,
and only queries of prices read it. The market's OHLC above a size starts at 31 KB and not 15 MB.

**Leaves of 12 rungs** and not 6 made such proofs 7% smaller, and have half as many nodes to hash. Larger ones were not tried.

## Quiet lanes

At first a span had ladders only if all its pages had, and a page needed 96 trades. The desks' mix hid what that meant: most symbols never have such a page, so their first window cost all their trades.

Now a page with too few hands its trades on loose, and they join the span's rungs later. A span of 8 pages has ladders from 192 trades, and one of 64 always. Rungs that lack some trades, as after an upgrade,
are known by their count and dropped.

First results over an hour, from `examples/proofs` with 1,000 symbols at 20,000 trades/s and 500 subscribers:

| | Before | After (47320be) |
|---|---|---|
| One symbol, above a price | 18,405 B | 8,693 B |
| One symbol, above a size | 190,614 B | 19,721 B |
| Every symbol's count, from 5 lots | 368 MB, 25 s to prove | 24 MB, 1.6 s |
| A checkpoint | 0.7 MB | 1.9 MB |

## A row for every symbol, with a filter

Its first window opens every lane, and each further piece opens them all again. With a small share of the piece for each lane, the busiest ended every piece early: 1.4 GB and 18 s for two minutes at 100,000 trades/s.
Each lane may now write 32 KB, unless together they pass 24 MiB. With ladders, that window takes 6.0 MB and 0.5 s in `bench`.

It still grows with the symbols ever listed. So a relay first proves 32 of them, scales that up, and refuses the query at once if it would pass 30 s of its byte budget.
