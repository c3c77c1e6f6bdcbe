# Deltas, what covers a step, and how long an epoch is

All options are in commit `de13fcc`. The method is that of [the attribute index](attribute-index.md): the standard mix with
60 s of history, in which every window still reaches back to before its subscriber joined. Bytes are exact; times are from one run
each on a busy machine, so only large ratios mean anything.

## Deltas against a fresh proof of each window

The textbook method proves the whole window at every step (`FRESH`, 600 subscribers).

| For each result | Deltas | Fresh proofs |
|---|---|---|
| Whole mix | 1,132 B, 3.3 µs to prove | 17,003 B, 156 µs |
| One symbol's VWAP | 783 B | 3,118 B |
| Trades above a price | 639 B | 21,422 B |
| All symbols' VWAP | 15,998 B | 33,116 B |

Fresh proofs need no held nodes and no leaving edge, and both wrong results found in the verifier so far were in that code
([the verifier](verifier-review.md)). At 15 times the bytes and 47 times the CPU, with windows a fifth of the standard length, they still lose.

## Covering a step of ten epochs

Bytes for each result (µs to prove):

| Option | One VWAP | 2–20 VWAPs | OHLC | Large trades | Side and price | Disk, B a trade |
|---|---|---|---|---|---|---|
| Ten proofs, each with its head (`EACH_EPOCH`) | 5,973 (8) | 31,829 (58) | 6,718 (9) | 7,317 (11) | 8,771 (25) | 7.99 |
| Nodes of a binary tree over time (`SMALL_PAGES`: pages of two epochs) | 896 (14) | 6,277 (79) | 1,211 (10) | 1,709 (19) | 2,848 (41) | 11.68 |
| **A chain in pages of 32, with bars and running totals** | 783 (3) | 4,389 (12) | 1,545 (3) | 1,640 (8) | 3,038 (21) | 7.99 |
| Merged segments (one index for each second) | 521 (0.5) | 2,751 (3) | 806 (3) | 876 (2) | 1,145 (7) | 6.68 |

The starting design had the binary tree. It wins on OHLC and halves a first result (1,843 against 3,328 B), but it stores a node
for each segment, and its leaving edge costs a hash and a summary at every level. Bars list a page's epochs with no hashes at all.
The second row's times also pay for sixteen times as many files, so they overstate the gap.

Merged segments were measured as a feed with one-second epochs, which is their best case. They are the smallest by far, but only for steps
that end on the merge's grid. So either everybody is due at once, which is the burst that the network drops, or the exchange indexes
each trade ten times. Beside the 100 ms segments, even one grid would add 6.7 B a trade to feed and disk.

## Epoch length

| Epoch | Rebuilding, share of a core | Disk and feed, B a trade | Results a second for each subscriber | Bytes a second for each | Age of a trade when its epoch ends |
|---|---|---|---|---|---|
| 25 ms | 0.14 | 10.84 | 8.8 | 8,100 | up to 25 ms |
| 50 ms | 0.083 | 9.27 | 4.8 | 5,100 | up to 50 ms |
| **100 ms** | 0.050 | 7.99 | 2.8 | 3,200 | up to 100 ms |
| 250 ms | 0.029 | 7.20 | 1.6 | 2,000 | up to 250 ms |

Signing is irrelevant at any of these: 40 signatures a second. The cost of a short epoch is that each active symbol pays for a link and a path
whatever its volume, and that a fifth of the subscribers get a packet every epoch. 250 ms is cheapest, but a trade is acknowledged only when its epoch
is signed, so it cannot meet an acknowledgement p99 of 150 ms. 100 ms is the longest that can. It is a setting of the feed.
