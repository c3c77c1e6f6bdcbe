# What leaves a window that began before its subscriber joined

Subscribers that read quotes now get these proofs [packed](packed-numbers.md), which supersedes the sizes here.

**Problem.** Such a window is held as a few closed spans, which are opened as its start moves through them. One symbol's VWAP update
averaged 788 B that way, but reached 2,255 B against a limit of 1,200. In the standard mix most windows are of this kind, and an update
over 1,400 B needed a second packet.

I had blamed the page's 32 bars, which open at once. They were under half of the peak. The rest was the path down to them: when the start
reaches a span of height 6, all six levels open in one update, at about 185 B each. That part grows with the window, so shorter bars alone
could not have met the limit.

**Method.** `examples/proofs workloads/kestrel.toml 6000 20`. Bytes are exact and include the head.

| Mean bytes (most) | Before (`1a3713c`) | Spans take turns; sums have their own bars (`11afc33`) | **And a chain of bars, with columns** (`5266684`) |
|---|---|---|---|
| One VWAP | 788 (2,255) | 665 (919) | 656 (890) |
| 2 to 20 VWAPs | 5,642 (28,805) | 3,602 (9,513) | 3,503 (8,988) |
| OHLC | 1,681 (3,611) | 1,697 (2,753) | 1,146 (2,006) |
| OHLC, once the window starts after joining | 1,390 | 1,400 | 960 |
| VWAP, high and low, every epoch | 686 | 687 | 620 |
| Large trades | 1,642 | 1,648 | 1,649 |
| Side and price | 2,879 | 2,890 | 2,887 |
| First result of one VWAP | 3,719 | 3,676 | 2,762 |
| First result of OHLC | 2,282 | 2,638 | 2,166 |
| A result of the whole mix | 1,224 | 1,104 | 1,062 |
| Results over 1,400 B | 14.0% | 12.9% | 10.3% |
| Disk, B a trade | 8.26 | 8.41 | 8.25 |

## Spans take turns

A held span now opens half its own length before a window starts in it. Among spans of 2, 4, 8 and more pages, that puts exactly one
opening in each page, as in the schedules that walk a Merkle tree at a steady cost. A page's own turn falls half a page from those. So a step of up
to a second opens about one node, however long the window: over an hour the most was 964 B, from 2,201. The verifier gained one term in one rule.
A first result opens more, which shows in the middle column's OHLC.

Filtered aggregates keep the old rule. They open a page's links, about 2.6 KB, so a smoother path would not bring them under a packet.

The relay used to find what a subscriber holds by walking down from each lane's peaks once a page, which was the largest part of its proving. With two
turns a page that would have doubled, so a stream now remembers the spans and the horizon of the next turn. After a failover it finds them once.

## Columns, and a chain of bars

The middle option stored each page's sums twice, alone and in the full bars. Columns store them once: sums, then prices, then the sequence
numbers that only an open or close over several symbols needs. The smallest and largest quantity, which no unfiltered query reads, are gone.

In the open page, each epoch of an unfiltered aggregate cost a link, a summary of each side and a digest: about 81 B. Bars now have a chain of
their own with no digest inside it, at about 28 B. A second chain would have added a digest to every filtered update, and those are the most frequent. So
both chains begin with the earlier pages, and the digest of the other chain takes the place of the spine's.

It costs one more hash for each segment, and rebuilding an epoch of the standard market went from 1.9 to 2.2 ms. A lane's record has three more
digests, which the shorter columns pay for only in a busy market: disk rose from 18.9 to 20.4 B a trade at 20,000 trades/s, and from 12.2 to 12.9 with
10,000 symbols.

Lanes that first trade in one epoch used to be numbered in the body's order, which is by price. They now go busiest first, so the symbols of a list share
more of their paths. That is in the middle column too, and was not measured apart.

## Not built

These figures are estimates from the sizes of nodes.

| Idea | Gain | Why not |
|---|---|---|
| A second tree of running totals for each lane | About 50 B in each step of each symbol | Its path also grows with the window, and it is a second mechanism to audit |
| Bars for each side | Up to 800 B for a side and price filter | Sums would be twice as long for all who have no filter |
| The 32 oldest lanes nearer the directory's root | 128 B for them, and 32 B more for all others: 1.5% of the mix | It pays only if the oldest symbols are the wanted ones |
| The details as a leaf of the directory | 32 B in each head | 320 B more in each time proof and table |
| A price index for each page | A filtered hour's first result from 122 KB to perhaps 20 | Still over 8 KB, and it is work for [the page's end](page-end.md) |

The goal of 350 B stays out of reach: a head and the path to one of 1,000 lanes are already 456 B.

## Checks

Prover and verifier share these rules, so they [agree even when wrong](verifier-review.md). Each property test passed on 400 further markets before the
change landed, and on 600 more later. For 300 of those, a stream remembered at most three spans and updates were cut at 900 bytes. One test of lies
failed, since it gave a stream of the genuine history to a prover on a fork. Its liar now follows the fork. The `update` fuzzer tried 438,971
inputs in 150 s and found nothing.
