# Following a lane without its tree

**Problem.** Running totals answered only sums. One `close` in a query, any other price, or a filter that matched nothing made every update open the lane's tree:
a watchlist took 20 KB a second.

**Choice.** A leaf hashes the last price with its totals, and a chain with a link for each epoch: open, high, low, close and largest quantity. The subscriber holds the leaf, and
is told only how it changed. An idle lane takes one byte. Values are hashed after decoding, so the wire's code can change without a new format.

The last price halves a watchlist, from 16,885 to 8,031 B. The chain takes an OHLC list from 8,385 to 4,926 B, and an alert from 274 to 194 ([method](small-proofs.md)).

## Trouble must not cost more bytes

Totals cannot be divided, so a subscriber who has missed three results cannot follow them from the newest head. Opening trees would make its catch-up dearer than the updates
that it missed, just when a link is short.

The cursor says whether leaves are held, and a relay keeps its last 112 directories and cuts, in at most 192 MiB. From those it sends the very updates that were missed. Sums in the
chain's links would need no memory, but would lengthen every link.

A catch-up at another relay over the bytes missed, from `examples/proofs` on `desks.toml` with 62 s of history and 400 subscribers:

| Outage | | One symbol | Watchlist | OHLC list | Above a size | Alert |
|---|---|---|---|---|---|---|
| 1 s | From the newest trees | 0.50 | 3.85 | 2.32 | 1.00 | 0.12 |
| | As built | 0.50 | 1.00 | 1.00 | 1.00 | 0.12 |
| 10 s | From the newest trees | 0.13 | 1.27 | 0.89 | 0.94 | 0.03 |
| | As built | 0.13 | 1.00 | 1.00 | 0.94 | 0.03 |

For steps under half a second one walk is smaller, and is used. After 10 s it is smaller for some lists too: 0.96 and 0.77 on the aged market. The relay does not try both.

My first measure showed 1.3 for the size filter after 1 s. A catch-up runs to the newest head, which shortens the next update, so it had covered more epochs than it was compared with.

## Many queries of one subscriber

They share one head and one set of paths in each bundle. A thousand alerts take several bundles, and in the order of their ids each had paths all over the directory.
In the order of their lanes' places, an alert fell from 162 to 105 B a step on symbols drawn evenly from 4,000, and from 125 to 93 B on uneven ones. `bench workloads/wide-alerts.toml` reports 108.
Of that, 33 B is the leaf's digest, which lets each update be checked by itself.

## A day's window

A subscriber kept what entered in each step, to let it leave. A 24-hour board grew by about 12 MiB a minute. Past 4,096 steps it now keeps one total, and has the window proven anew once the first has
passed; past 600, a board has its start's table proven. On 1,000 symbols at 10,000 trades/s, `watch` stayed at 20 to 22 MiB from the 30th second to the 210th, where the first release went from 27 to 62.
