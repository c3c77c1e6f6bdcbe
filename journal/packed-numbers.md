# What leaves a full window, and a top ten

**Problem.** [Quotes](../docs/protocol.md#quotes) prove what enters a window. They left two costs of `weekday.toml` as they were.
Two lists over a full window took 2,885 B a second for their [leaving edges](leaving-edge.md), beside 3,387 for all the rest. A top ten of 24,000 symbols took about 590 kB a result.

**Outcome.** Both now take about 45% of that. They still add about 240 and 270 B a second to the whole workload, whose target is 2,300. That stood at 2,992 when this was written, with 711 for alerts.

**Method.** `examples/proofs account WORKLOAD` counts the real prover's bytes, with the benchmark's churn, and has the real verifier check them. For `weekday.toml` it gives 6,211 B a second with the proofs of 0.5.0, where the benchmark had given 6,100.
Figures for lists are for its second group, with each choice of columns as a group of 64 to 100 subscribers. Lists differ in length, so groups differ by up to a tenth from chance alone.

## The floor of a leaving edge

A page's digest covers all of its epochs and, in order, its columns. So a subscriber who wants one open a second must be sent ten rows, with their sums. For a lane and a page of 3.2 s, that took about 370 B:

| Part | B | What can go |
|---|---|---|
| Digests | 76, counted | Little. Each page has two, whatever is opened with it |
| Two labels | About 110 | Half of the inner ones follow from their children, and the rest can be coded better |
| Rows | About 185 | They hold about 27 bits in 8 bytes |

Only a new signed structure could go below about half. With one, a step's open and volume would take about 11 B a lane.

## Options for leaving edges

| B a second for two lists, with quotes | All | How it is known | Serves |
|---|---|---|---|
| As it was | 6,272 | Counted in the prototype of quotes. The real prover gave 6,201 | |
| **Packed numbers** | 5,137 | Counted | Any window with no filter, and all stored history |
| **And pruned edges for `close` alone** | 4,740 | Counted. That quarter of the lists falls from 4,999 to 3,422 | The same |
| And eight pages at a time | 4,582 | Counted, before what leavers waste | The same |
| A ticker of eight lanes a leaf, if it held every column | 2,638 | A model | One declared window and step |
| The ticker as planned, with no high or low | About 3,700 | From that model. A connection with both kinds of list pays for two trees | The same |
| A signed tree over each lane's 25 s of opens and volumes | About 3,800 | An estimate | Any window, of history from after the upgrade |

**Proving many seconds at a time gained 3%.** I had expected it to win, since it pays for digests once. But the digests that it shares are those of inner spans, a quarter of all, and a page's own two stay.
With churn it lost: 4,076 against 3,771 in a crowd an hour old, since each first window took three to four times the bytes. It was one changed constant in `Pass::lead`.

**The ticker has the fewest bytes, and was not built.** It would take about 190 B a second more off the whole workload, or 380 with high and low. Against that:

- It serves one window and one step. The workload's 30 s and 1 m, and any other, would still need all that is here.
- Every member must replay day-old pages, and search ahead for each idle lane's next trade. High and low need a day's queue for each lane.
- Its subscribers hold no spans. So whenever it pauses, as after a restart, all of them need a first window of a day at once.

**The signed tree of opens** has the first drawback removed. But keys retire and stints end, so the exchange must keep a day's roots and sign them again, and a relay must rebuild a tree for each window that is asked for. High and low still need the spans.
It is the one to build if 170 B a second more are wanted for any window.

### On a real day

A market of 40 symbols and 300 trades a second ran for 24 h 10 min in epochs of 100 ms, which is 870,000 epochs. Then 200 subscribers had two lists each, with `WINDOW 24h EVERY 1s`, for two minutes.

| B a second | Proofs of 0.5.0 | Packed, by the directory | With quotes and pruning |
|---|---|---|---|
| `close` | 4,777 | 3,842 | 591 |
| `open, close` | 5,857 | 4,311 | 2,007 |
| `open, close, volume` | 5,877 | 4,327 | 2,014 |
| `open, high, low, close` | 5,713 | 4,206 | 1,957 |
| `close` with `SINCE`, which has no leaving edge | 2,248 | 2,248 | 572 |

So a day's leaving edges take about 1,400 B a second, and those of 100 s about 1,700 in the wider market. Nothing gains from the window's being short.

## Options for a top ten

The query reads only `open` and `close`. A result had two moves of tables, of 84 and 55 kB, and about seven tiles, of 390 kB together. These are four results without the burst, which took 532 kB each.

| Code | kB |
|---|---|
| zstd at level 3, and at 19 | 424, 408 |
| Deflate, and with each field in a stream of its own | 418, 388 |
| Adaptive codes for each field, with tiles taken lane by lane | About 300 |

A library's general code finds no repeats here, and cannot see that a lane's bars share a tick and lie near each other. It also needs a table for each stream, which a leaving edge of 200 B cannot pay for. So the code is our own, and is the same for both.

| Step, over the whole run | B a second | Of the first |
|---|---|---|
| Proofs of 0.5.0 | 118,882 | |
| Packed | 66,672 | 56% |
| And no table at the window's start | 59,305 | 50% |
| And only the prices of the table at its end | 52,249 | 44% |

The last two serve boards that select no sum. Other boards keep about 68% of their tables' bytes and 52% of their tiles'.

| Tried on the same tiles | Change |
|---|---|
| Other rates of learning, and other rounding of the order | Within 1%. The best was kept |
| Exponential Golomb codes | 1% more |
| The range as a context for the low, or the last range for the next | Within 1% |
| An ideal arithmetic code with the same contexts | About 10% less, for an estimated three times the time. Not built |
| Leaving out the newest tiles while they have no new symbol | An estimated 25 kB here, and nothing in a market with rare symbols. Not built |

## Why it is safe

Unpacking comes before the usual check and hashes nothing, so it can pass no false proof. The packer compares what a reader would get with what it was given, and sends the usual bytes if a number is too wide.

Prices alone leave each row's scale unproven. A liar can write true prices in a false scale, and the next honest update would then fail and be blamed. So each hop ends with a digest of its scales, and a difference only has the subscriber ask for the whole window.
My first design also gave prices alone to a sliding `prev_close`. That replays the end's moves on the start's table unchecked, so a false scale there would have given a **wrong result**. It is excluded.

A relay of 0.5.0 opens spans that a pruned edge has left closed. The subscriber then begins anew, once the update's lanes have verified. A liar can cause that too, but only once for each pruned update that the subscriber has taken.

## What it costs

These are from one pair of runs side by side on a busy machine, with the verifier and the prover fully optimised and few subscribers, so caches were cold.

| µs a second | Proving: before, after | Verifying: before, after |
|---|---|---|
| Two lists with `open` | 62, 101 | 182, 223 |
| Two lists of `close` | 81, 58 | 177, 153 |
| A top ten | 7,913, 8,151 | 5,238, 6,069 |

"Before" has quotes. The added 39 µs are about 5 for a subscriber of the whole workload. A page is packed again for each subscriber, since its code adapts to the lanes before it. Pages that stood alone could be packed once, for an estimated 3% more bytes. That was [built later](shared-openings.md).
The WebAssembly grew from 2,041 to 2,100 kB before `wasm-opt`, and from 773 to 794 kB compressed.

## Wrong guesses

- That a better code alone would halve a top ten. My model of it said 49%, but had left out a fifth of the lanes.
- That finer contexts would help. The numbers are close to noise.
