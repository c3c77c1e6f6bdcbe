# Prefixes, and the parts of an interval

## The problem

A list of symbols misses a contract that is listed later. And a settlement over twelve periods took twelve receipts, of which nothing showed that one was missing.

## Proving a prefix

| Option | Outcome |
|---|---|
| Prove the whole board, and drop rows afterwards | Chosen for wide prefixes, as the next section tells. It answers only unfiltered groups, and its cost grows with the market |
| Walk every matching lane in each update, as a filtered board does | Not built. The subscriber would hold nothing between updates |
| Follow each lane's next name through the range, and hold the lanes as for a list | Chosen. A new listing changes its neighbour's next name, so it cannot be hidden |

In a test with seven symbols, a prefix takes exactly the bytes of the list that opens the same lanes. A prefix may match 4,096 lanes, as a list may, so that a renewed window still fits one frame.

## Wide prefixes

At first every prefix took lanes. A lane costs about 200 B a result with its path, and a row of a table about 6 B, so one letter's symbols took more than the whole board.
These are the bytes of the first result and of each later one, from `proofs texts 20000 1000 0` with `WINDOW 1m EVERY 1s`.

| Columns | Every symbol | `C%` by lanes | `C%` now | `CO%`, by lanes as before |
|---|---|---|---|---|
| `last` | 22,510 and 5,915 | 72,741 and 9,733 | 22,511 and 5,916 | 16,267 and 2,171 |
| `open, high, low, close, vwap` | 71,417 and 20,558 | 70,841 and 11,036 | The same, by lanes | 15,935 and 2,594 |

A relay now takes the board once a prefix has more than 8 lanes plus a fiftieth of the market's, or a tenth if it needs tiles. That is an estimate from this table, and it ignores which symbols are busy.

| Who chooses | Outcome |
|---|---|
| The subscriber, by sending the board's text | Not built. It does not know how many symbols match until it has paid for their lanes |
| Each relay, by one fixed rule | Not built. Relays see different heads, so near the threshold one would build on what the subscriber does not hold, and pass for a liar |
| The relay that sends a window's first update | Chosen. One byte marks an update by the board, and two bits of the cursor tell later relays |

The choice stays until the window begins anew. A window that grows cannot change over, since no relay knows where it began.
All prefixes that take the board share one bundle, and equal prefixes that take lanes share theirs.

On real processes, 30 subscribers each took 40 results for a prefix with 500 of 1,000 symbols, at 10,000 trades a second. The two builds alternated, at a load average near 80.

| Query | Recorded bytes a result, before | After | The relay's CPU in ms, before | After |
|---|---|---|---|---|
| `last` by symbol, which takes the board | 17,399, 17,467, 17,361 | 2,623, 2,603, 2,598 | 410, 356, 370 | 244, 229, 331 |
| One `vwap` of them all, which only shares | 17,848, 17,456, 17,934 | 17,824, 17,594, 18,365 | 494, 482, 520 | 423, 458, 435 |

The second could also be summed from the board's rows. That is not built.

## The parts of an interval

Each part is one step of a window that is as long as its step, so no new proof was needed. The timetable gives the first and the last, and a recording of one such query must have all of them.
`query` gives one result in every library. Returning only the first part would have been a silent mistake, so it refuses these queries and names `query_parts`.

At first only a recording with a single query owed all its parts. Nothing signs a recording's list of queries, so its maker could cut off the last parts, append a second query, and have four parts of six verify. Joining a piece to the whole gave ten.
Failing every recording with an unfinished interval would have spoilt the proofs of its other queries. So the checker holds the parts back, and gives them once, in order, when it has all.

## What they cost

These are the seconds that each client takes for an interval of 20 s with 100,000 trades, on a local network and with the program's start. The machine's load average was near 80.

| | Command | Python | JavaScript |
|---|---|---|---|
| 200 parts of one symbol's `vwap`, among 20 symbols | 0.02, 0.03, 0.02 | 0.23, 0.21, 0.21 | 0.62, 0.64, 0.65 |
| 20 parts of `last`, for a prefix with 20 symbols | 0.03, 0.05, 0.04 | 0.25, 0.22, 0.26 | 0.71, 0.76, 0.64 |
| The same with 3,000 symbols | 0.68, 0.37, 0.34 | 0.48, 0.43, 0.44 | 1.21, 1.14, 1.11 |
| 20 parts of the trades of a prefix with 1,111 symbols | 0.15, 0.12, 0.12 | 0.20, 0.21, 0.19 | 1.01, 1.15, 1.18 |
