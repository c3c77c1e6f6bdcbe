# How a segment is indexed

**Problem.** A filter on price or quantity must be provable without sending the trades that fail it. The starting design
sorted each segment by price and kept bounds on the rest. But a tenth of the standard mix asks for the largest 0.1% to
0.01% of trades, and in price order those are scattered: each one costs a path and a leaf.

The verifier judges any node by its summary alone, so the shape is the exchange's private choice and every option could
be built behind one switch. They are all in commit `de13fcc` (`SHAPE`, `MIXED`, `LEVEL`, `FAN`).

**Method.** `examples/proofs` at 400,000 trades/s over 1,000 symbols. The standard mix with history and windows cut to
60 s, 3,000 subscribers, 6 s; and a second mix, not tuned on, of 200 subscribers with 10 s windows. Bytes are exact and
repeatable. Times came from one run each on a busy machine and differed by less than its noise, except where given.

Bytes for each later result, head included (first results in brackets):

| Shape | Disk, B a trade | Top 0.1–0.01% by qty | Side and price, aggregate | Price, rows | Aggregate over the top 50–1% | Three filters, rows | Largest trades of the market |
|---|---|---|---|---|---|---|---|
| Price order | 7.66 | 7,052 (281 K) | **2,278** (29 K) | 637 | 21,233 | 18,011 | 50,582 |
| kd-tree, price and qty in turn | 8.22 | 5,449 (212 K) | 3,198 (54 K) | 639 | 6,498 | 10,274 | 46,913 |
| An index for each attribute | 12.79 | 3,838 (135 K) | 2,383 (31 K) | 639 | **3,278** | **9,663** | 47,203 |
| **Tiers by qty, then price** | 7.99 | **1,640** (40 K) | 3,038 (50 K) | 639 | 16,715 | 11,327 | **36,161** |

Over the whole standard mix a result took 1,294, 1,263, 1,190 and 1,132 B, in that order. Proving a first window of large
trades took 2.1, 1.8, 2.6 and 0.75 ms.

Tiers put the 8 largest trades directly under the root, the next 64 one level down, and so on. They beat even a
dedicated quantity index on rare trades, because a balanced tree spends its depth on the small trades that nobody asked for.

**What it costs.** A price bound now cuts each tier, which makes that class a third larger than in price order. A quantity
bound in the bulk of the distribution is 2.6 times the kd-tree and 5 times a second index. That is the worst gap of this
choice, and it stays: the second index would cost every relay 60% more feed and disk, and the kd-tree triples the commoner query.

## Leaves and fan-out

| Trades in a leaf (mixed prices, one price) | Disk, B a trade | Standard mix | Aggregate over the top 50–1% | Three filters |
|---|---|---|---|---|
| 16, 16 | 11.67 | 1,134 | 11,629 | 10,910 |
| 16, 64 | 9.78 | 1,133 | 12,316 | 10,292 |
| **48, 256** | 7.99 | 1,132 | 16,715 | 11,327 |
| 128, 1,024 | 6.98 | 1,138 | 26,708 | 14,331 |

My guess was that small leaves would make the standard proofs smaller. They do not: a trade takes about 5 bytes and a closed
node about 85, so a split pays only if it hides 17 trades or more. For the same reason a leaf of up to 80 bytes has no summary.
48 and 256 are the smallest sizes tried that meet 8 B a trade.

| Symbols under one market node | Disk, B a trade | Largest trades of the market | Market-wide price bound |
|---|---|---|---|
| 2 | 9.63 | 29,657 | 16,004 |
| **8** | 8.04 | 36,161 | 20,798 |
| 32 | 7.81 | 61,176 | 45,555 |

## Tiers of symbols

The market's tree was in price order alone, so each of the market's largest trades lay at the end of its own path, with eight summaries at each
level. The tiers of a segment work here too, with symbols ranked by their largest trade. All options are in `aaf48da`. Bytes for each one-second step:

| Symbols in the tiers before the rest | Top 0.01–0.001% by qty | A side's top 0.1–0.001%, aggregate | A price bound, aggregate |
|---|---|---|---|
| None | 36,169 | 104,819 | **20,090** |
| 8, 64 | 10,417 | 44,581 | 40,048 |
| 2, 8, 32 | 9,399 | 36,613 | 38,836 |
| **4, 16** | 8,811 | 40,296 | 32,288 |
| 4, 16, 64 | 8,811 | 35,522 | 45,458 |
| 2, 4, 8, 16, 32, 64 | **8,293** | **32,224** | 63,722 |

A price bound cuts every tier, and is the loser. I took that trade because one price across all symbols means little, and the market's large trades are a usual thing to watch.
