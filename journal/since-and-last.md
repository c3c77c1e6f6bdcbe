# Windows that grow, and the last price

## The problem

A broker's screen shows today's figures, a candle that is still forming, and a price for a symbol that has not traded for days. A sliding window gives none of these.
Every subscriber's day starts at the same instant, so whatever a boundary costs, all of them pay it together.

## Options

| Option | Outcome |
|---|---|
| Subscribe again at each boundary | Not built. It costs a round trip, and sends everybody through admission at once |
| The relay knows the boundaries | Not built. Relays would need the zones' rules, in the same version as each client |
| Only the subscriber knows them | Chosen. A boundary is the end of a result, where every proof is cut anyway. The relay proves what enters, and the subscriber empties its own window |
| `last` from a window that starts with the feed | Not built. It needs history that has expired |
| `last` from the newest span before the first window | Chosen. A lane's peaks always hold that summary. Later results carry the price forward, for no bytes |

So a boundary costs no message and no byte. A test checks that later updates are the same bytes whatever the period.

## What it costs

These are three runs of `cargo run --release --example proofs -- texts 100000 1000 0 QUERY…` for each clause, on a busy machine. Each query has `EVERY 1s`, and the figures are means of a minute's results after the first.

| Query | Clause | Bytes | Proving (µs) | Verifying (µs) |
|---|---|---|---|---|
| One symbol's candle | `WINDOW 1m` | 316 | 25 to 28 | 104 to 108 |
| | `SINCE EACH 1m` | 174 | 15 to 16 | 100 to 102 |
| Five symbols | `WINDOW 1m` | 1,994 | 24 to 27 | 87 to 90 |
| | `SINCE EACH 1m` | 1,401 | 9 to 10 | 78 to 84 |
| Every symbol | `WINDOW 1m` | 12,046 | 434 to 479 | 370 to 398 |
| | `SINCE EACH 1m` | 6,075 | 69 to 77 | 239 to 246 |
| One symbol, filtered | `WINDOW 1m` | 2,641 | 148 to 224 | 150 to 153 |
| | `SINCE EACH 1m` | 1,566 | 38 to 40 | 119 to 124 |

A first result costs about what a window of the same length does, and depends on where its edges fall. Here the board's was worse with `SINCE`: 29,383 bytes beside 29,324, and 0.9 to 1.7 ms to prove beside 0.5 to 0.7.
With 1,000 trades a second and 50 symbols, later results took 53 to 90% of the window's bytes. A `SELECT *` takes the same bytes either way.

`last` and `prev_close` added 223 bytes to the first result of five symbols, and nothing to a board's or to any later result.

## A crowd at a boundary

`workloads/sessions.toml` crosses a boundary every 10 s. It ran on three shared cores, alternately with the same queries as `WINDOW 10s EVERY 1s ALIGNED`. Every result was right.

| Subscribers | Relay cores, `SINCE` | `WINDOW` | On time, `SINCE` | `WINDOW` |
|---|---|---|---|---|
| 5,000 | 0.091, 0.099 | 0.086, 0.105 | 94.4%, 95.0% | 98.0%, 95.7% |
| 15,000 | 0.186 | 0.209 | 91.9% | 84.1% |

The late seconds did not follow the period. With 100,000 subscribers and a step of 5 s those cores were full, half were refused, and under 2% of results were on time.
Alignment is what costs: every result of `SINCE` is aligned, so subscribers with one step are all due in one epoch, at a boundary or not.

## Recordings after a zone's rules change

No proof says where a session starts, so a recording at first depended on its checker having the subscriber's zone rules.

| Option | Outcome |
|---|---|
| Work the boundaries out from the proofs, as for `ALIGNED TO` | Not built. Only the first window's start shows there, so later results could differ from those that the subscriber saw |
| Name the version of the rules | Not built. Every release would have to carry all earlier versions |
| Put the zone's rules in the recording | Chosen. New York's add 1.8 KB, once. A recorder can make rules up, so a result that the checker's rules do not give is shown as one over its own interval |

## What the property tests found

- A subscription that resumed off its grid of steps took the wrong first result.
- When a zone's clocks changed, an honest update that was on its way was rejected as a lie.
- The check for "this window holds nothing yet" assumed a window of fixed length, so a session could loop after a rollback.
