# Computed columns

## The problem

A screen of movers needs each symbol's change, sorted and cut to ten. Every application had to do that itself, over a thousand rows a result, and a receipt could not state the figure that was agreed.

## Where the work is done

| Option | Outcome |
|---|---|
| The relay proves only the top ten | Not built. No signed structure is ordered by a user's formula, so showing that no other symbol ranks higher takes nearly the whole board |
| The relay gets the whole text, and ignores the new clauses | Not built. It would show each formula to the relay, and earlier relays would refuse the text |
| The subscriber sends only the plain columns, and computes after verifying | Chosen. Relays do not change, and queries with equal plain columns share their proofs |

A name stands for the value that its column shows. Otherwise two rows that show the same `change` could fail to tie, and `HAVING vwap = x` could drop a row that shows `x`.

A result that is too large could have become null, but that would look like a division by zero. So the parser bounds each column's size from the largest possible trades, and refuses the query.
The bound is loose: it adds one bit for each addition, and so refuses a sum of about 225 ones.

## Exact arithmetic

These are three runs of `cargo run --release --example proofs -- texts 20000 1000 0 QUERY…`, on a machine with a load average near 80. Each figure is the microseconds to verify one result of a board of 1,000 symbols.
The two columns were measured some minutes apart and on different commits, so compare each with its own first row.

| Query | Plain fractions | Powers of ten kept apart (chosen) |
|---|---|---|
| `open, close` | 1168, 1204, 1193 | 625, 583, 666 |
| The top ten by `(close - open) / open * 100` | 1331, 1281, 1357 | 758, 691, 785 |
| All rows, sorted by that | 1615, 1655, 1693 | 945, 956, 1005 |
| The top ten by `(turnover / volume - open) / open * 100` | 3161, 2991, 3300 | 852, 804, 930 |

Both try each row in 128 bits, and again in unbounded integers if that overflows. We guessed that plain fractions would nearly always fit. But their denominators pile up powers of ten, and the last formula took 2.6 times the plain board.
With the powers kept apart it takes 1.4 times. Reducing each fraction by its greatest common divisor was not measured. With 50 symbols all four queries take the same time, within 10%.

Through each client, these are the seconds for 20 results on a local network, with the program's start. They were measured with plain fractions.

| | Command | Python | JavaScript |
|---|---|---|---|
| The board of 20 symbols | 0.04, 0.03, 0.02 | 0.23, 0.28, 0.26 | 0.73, 0.70, 0.73 |
| Its top ten | 0.03, 0.03, 0.03 | 0.29, 0.23, 0.25 | 0.75, 0.82, 0.73 |
| The board of 3,000 symbols | 0.26, 0.20, 0.15 | 0.31, 0.24, 0.24 | 0.53, 0.55, 0.70 |
| Its top ten | 0.10, 0.08, 0.07 | 0.23, 0.21, 0.23 | 0.67, 0.72, 0.59 |
