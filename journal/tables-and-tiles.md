# A row for every symbol

Subscribers that read quotes now get these proofs [packed](packed-numbers.md), which supersedes the sizes here.

**Problem.** One table held every symbol's sums. A board with `close` could not use it, and opened every lane: 2.4 MB a refresh for 4,000 symbols. High and low cannot be subtracted, so
every symbol's OHLC took 1 MB. And each epoch hashed a row for every symbol ever listed.

| Decision | Why | Against |
|---|---|---|
| The table holds the last price, and is hashed in three columns | A board reads only its own: 25 KB for last price and volume | One column: 46 to 61 KB, modelled |
| *Tiles* of open, high and low, over aligned runs of 2<sup>h</sup> epochs | Any window is a few tiles, of which a step adds fewer: 37 KB on `wide-market.toml` | One for each page: 132 KB, modelled |
| *Eras*: a table starts afresh once most of its rows are idle | An epoch costs what trades, and rows keep their order, so changes stay short | Ordering rows by activity makes a subscriber match its two tables by name at each step. Not built |

A market of up to 16,384 symbols has one era. Tiles cost 3.5% of the disk and under 1 ms an epoch. With fractional sizes the board takes 44 KB.

A subscriber at first remembered every symbol that it had met. It now forgets them when its window's start enters a new era; [the review](format-2-review.md) found that, and a wrong result in tables from before the upgrade.
