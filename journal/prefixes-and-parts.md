# Prefixes, and the parts of an interval

## The problem

A list of symbols misses a contract that is listed later. And a settlement over twelve periods took twelve receipts, of which nothing showed that one was missing.

## Proving a prefix

| Option | Outcome |
|---|---|
| Prove the whole board, and drop rows afterwards | Not built. It answers only unfiltered groups, and its cost grows with the market |
| Walk every matching lane in each update, as a filtered board does | Not built. The subscriber would hold nothing between updates |
| Follow each lane's next name through the range, and hold the lanes as for a list | Chosen. A new listing changes its neighbour's next name, so it cannot be hidden |

In a test with seven symbols, a prefix takes exactly the bytes of the list that opens the same lanes. A prefix may match 4,096 lanes, as a list may, so that a renewed window still fits one frame.

The first option would have won in bytes for a wide prefix. With 1,000 symbols and 20,000 trades a second, `last` for `LIKE 'C%'`, which has many of the busiest symbols, takes 9,733 B a result.
The same for every symbol takes 5,915 B. Letting the relay choose tables for such a query is not built.

## The parts of an interval

Each part is one step of a window that is as long as its step, so no new proof was needed. The timetable gives the first and the last, and a recording of one such query must have all of them.
`query` gives one result in every library. Returning only the first part would have been a silent mistake, so it refuses these queries and names `query_parts`.

## What they cost

These are the seconds that each client takes for an interval of 20 s with 100,000 trades, on a local network and with the program's start. The machine's load average was near 80.

| | Command | Python | JavaScript |
|---|---|---|---|
| 200 parts of one symbol's `vwap`, among 20 symbols | 0.02, 0.03, 0.02 | 0.23, 0.21, 0.21 | 0.62, 0.64, 0.65 |
| 20 parts of `last`, for a prefix with 20 symbols | 0.03, 0.05, 0.04 | 0.25, 0.22, 0.26 | 0.71, 0.76, 0.64 |
| The same with 3,000 symbols | 0.68, 0.37, 0.34 | 0.48, 0.43, 0.44 | 1.21, 1.14, 1.11 |
| 20 parts of the trades of a prefix with 1,111 symbols | 0.15, 0.12, 0.12 | 0.20, 0.21, 0.19 | 1.01, 1.15, 1.18 |
