# Format 2: proofs for the queries that desks run

**Problem.** Proofs had been tuned on one mix. On `desks.toml` a subscriber took about 25 KB a second, a board of last prices 2.4 MB a refresh, and a size filter's
first window 2 MB. Bandwidth is a relay's largest bill.

The mechanisms were chosen on a model that counted bytes on the real prover's results. This entry has what each gains as built.
[Following lanes](following-lanes.md), [the cut](signed-cut.md), [ladders](ladders.md), [tables and tiles](tables-and-tiles.md) and
[the cost of rebuilding](rebuild-cost.md) have the decisions. [Short forms](short-forms.md) later mended the misses below.

## Each mechanism's own gain

`examples/proofs workloads/desks-aged.toml 1000 40 900`, with one mechanism switched off at a time by a patch that was not kept. Bytes are exact, for a
result whose window starts before its subscriber joined. A blank is within 2% of the first row.

| Without | One symbol | Alert | Watchlist | OHLC list | Above a size | Its first | A subscriber, B/s | What it costs |
|---|---|---|---|---|---|---|---|---|
| Nothing | 189 | 194 | 8,031 | 4,926 | 2,698 | 8,252 | 4,784 | |
| The last price in a lane's totals | 262 | | 16,885 | | | | 7,484 | 8 hashed bytes a leaf |
| The cut | 612 | 606 | | | 3,135 | 8,681 | 6,954 | 9% of feed, 10 ms of the exchange's CPU an epoch |
| Ladders | | | | | 20,833 | 2,071,313 | 6,881 | 9% of disk, 5 ms an epoch, 20 to 30 ms a page's end |
| Places by activity | 250 | 247 | 9,503 | 5,630 | 2,773 | | 5,533 | Not timed apart |
| Chains of prices | | 274 | | 8,385 | | | 5,254 | Not timed apart |

Tables in columns with the last price take the board from 3.2 MB to 26 KB. Tiles take every symbol's OHLC from about 1 MB to 37 KB, for 3.5% of disk and under 1 ms an epoch.

## The result

`tickproof bench WORKLOAD --subscribers 2000 --exchange 1`, seeds 901 to 903, on six cores of a 32-core EPYC. Every result was checked. Mean bytes as read from the socket.

| | Aim | `desks` | `desks-aged` | `desks-fractional`, one run |
|---|---|---|---|---|
| One symbol's last price and VWAP | 190 | 175–177 | **195–208** | 185 |
| Alert | 200 | 185–192 | **201–204** | 192 |
| Watchlist of 5 to 50 | 7,700 | 7,478–**7,727** | 7,455–**7,780** | 8,937 |
| OHLC of 5 to 20 | 5,300 | 4,605–4,940 | 4,526–4,893 | 5,351 |
| VWAP above a size | 3,000 | **3,012–3,159** | 2,330–2,500 | 6,779 |
| Its first result | 30,000 | 8,863–9,915 | 7,664–8,682 | 19,095 |
| Board of 4,000 | 30,000 | 24,766–24,943 | 22,191–22,518 | 44,175 |
| A subscriber a second | 4,900 | 4,641–4,798 | 4,633–4,785 | 5,918 |

The misses are at most 10%. On the aged market, interest and trading part ways, so more subscribers' lanes lie under a signed node than are one. A cut twice as fine
would save those 33 B, for another 7% of feed and 70% more signing, which every result waits for. It was not built.

## The whole language

`examples/proofs sweep N` draws 309 shapes: columns, by filters, by one, 20 or all symbols, by steps, at 100,000 trades/s with windows of 60 s. It was run against
format 1 (53d1537) and format 2 (47320be). These were format 1's worst by proof bytes over answer bytes, at 1,000 symbols. Each has three sets of columns, and a row without groups.

| Shape | First: before | After | Later, every 10 s: before | After |
|---|---|---|---|---|
| 20 symbols, above a size | 17.1 MB | 168–264 KB | 2.69 MB | 179–282 KB |
| The market, above a size | 15.0 MB | 11–31 KB | 2.48 MB | 15–43 KB |
| The market, above a price and a size | 15.1 MB | **15.0 MB** | 2.52 MB | **2.51 MB** |
| 20 symbols, above a price and a size | 8.2 MB | 226 KB or less | 1.32 MB | 202 KB or less |

Of the ten worst, these were cut fivefold or more:

| Symbols | First results | Later results | All shapes, geometric mean of the gain |
|---|---|---|---|
| 300 | 9 | 9 | 4.0 and 1.6 |
| 1,000 | 7 | 7 | 4.3 and 1.7 |
| 10,000 | 7 | 6 | 4.9 and 1.75 |

All the others are the third row. It sums different instruments above one price, which is a search in two dimensions. The market's tree is in order of price, so it would need
a ladder by quantity on each inner node: every trade tallied once more for each level, where [three tallies](rebuild-cost.md) already use most of the allowance. By a count of nodes,
one such level gains about threefold. That was not built, so the shape is a miss, and not shown to be at a limit. A price bound alone over the market is unchanged too, at 1.9 MB first.

**What got worse.** About a tenth of the later shapes grew by over 10%, the worst of them 2.2 times. Those ask for very rare sizes over the whole market, at under 5 KB a second.
An hour of one symbol's large trades starts at 2.7 MB and not 2.1, since each segment that it opens now shows its ladder's digests.

**Left.** A condition on `side` alone still reads a summary for each lane and epoch: 29 KB a second for 20 symbols against 5.4 KB without it, and 675 KB for 1,000 against 12.
Totals by side would mend that.

## Options that lost on the model

| Option | Modelled |
|---|---|
| Digests of 16 or 20 bytes | 20% off lists, and nothing under a cut. Forging falls to 2^64 or 2^80 work |
| BLS | 3.6 cores to sign, and 1.5 ms a check |
| KZG or Verkle trees | 1.6 ms an opening, against 1 to 2 µs |
| A second tree of totals | Lists from 7,348 to 5,936 B |
| A Huffman directory, bit-packing, a leaner tree over time, cached siblings | 6 B, 2%, 5%, under 1% |
| The market's largest trades as a list | 12% of the mix. Not built, as the aim was met without its trusted lines |

## Checks

[A review](format-2-review.md) found one wrong result. The liar's doctor forges totals, chains, both ladders, extremes, tables and tiles in each mode, whole or among the genuine digests.
Four fuzz targets ran for ten minutes each and three for four, on a core each: 280,000 edited bundles of an upgraded feed, 352,000 updates, 1.2 million files and epochs, 7.3 million cursors.
They found that the oracle could not read days, and nothing in the product. The audit upgraded a running feed of the first release, with its cursors, and every result was exact.

The writers of proofs left the trusted crate (bdb108d). It has 7,685 lines, or 5,593 without tests, comments and blanks, against an aim of 5,000.
