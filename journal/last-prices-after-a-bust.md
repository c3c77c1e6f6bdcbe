# Last prices after a bust

## The problem

Publish 1 at 100 and 1 at 10,000, and bust the second. `last` and `prev_close` stayed at 10,000 under `trades`, and `amended_trades` refused both, so no query gave a watchlist the true price.
[Netting amendments](netting-amendments.md) refused them because the deciding amendment can be older than a relay's history. That argument is about what a relay can serve, and not about what can be proven. This entry supersedes it.

## Options

| Option | Outcome |
|---|---|
| Sign a second last price in each leaf and table | Rejected on paper. It changes signed heads, does nothing for amendments that are already signed, and gives `prev_close` only at the present edge |
| Keep the reported price, and flag it while its trade is busted | Rejected on paper. The flag needs the same old notices, and the user still has no price |
| Show every notice since the genesis | Rejected on paper. One bust would need the archive for ever, even in a symbol that trades every second |
| Let the verifier search backwards | Rejected on paper. A proof hashes a tree from the oldest node on, and a log comes before its tree, so this needs a second kind of walk |
| **The relay states the page of the last trade that stands, and the verifier checks it** | Chosen. The existing walk looks back to that page, and holes do the rest. Nothing that is signed or stored changes |

The stated page is a hint of the proof's shape, which proofs otherwise avoid. It is safe because exactly one value passes. [The protocol](../crates/core/README.md#amendments) has the rule and the argument.

A span's summary has its last price but not that trade's epoch. A span always has a trade in its last page, so the page is the finest unit that needs no further file.

**Every amendment disturbs such a query.** Relay and subscriber must agree on that from the cursor alone, and the cursor does not say how old the subscriber's prices are.
So a bust of any age costs a watchlist of that symbol one first window, and with `SINCE` a round trip too.

## Bytes

These are for `last, prev_close … SINCE EACH 1m EVERY 1s` among 100 symbols that trade in every epoch, after one old bust. `cargo test -p tickproof-core netting_last -- --nocapture` prints them.

| Query | First window, as reported | Netted | Later update, as reported | Netted |
|---|---|---|---|---|
| Six symbols | 6,970 | 6,971 | 466 | 466 |
| Every symbol | 2,329 | 111,114 | 570 | 30,830 |

A board goes by lanes, because a table does not say how old a last price is. Patching the tables would need the market's whole log, to learn which symbols were ever amended. That was not built, and the board's bytes are a known issue.

## What a relay needs

A symbol that is amended after its last trade needs that notice until it trades again, and busts often come after the close. If the amendment lies in the last trade's page, it needs that page too.
Relays therefore keep the notices of expired pages for 35 days, where they kept them for 27 hours, so that Monday's watchlists need no archive after a bust on Friday.
A relay that lacks either refuses with `history_gone`, and the subscriber takes its first result from the archive.

## Checks

The oracle's netted copy now starts at the genesis for these columns, and the random queries of all amendment tests keep them. Those markets are busy, so a bust seldom empties a page.
`amendments::lasts` therefore adds thin markets in which runs of a symbol's newest trades are busted, and offers a true proof of the reported trades with every possible page stated.

## The manual's recipes

Every recipe read `trades`, so the settlement price above came to 5,050. They now read `amended_trades`, and `python/tests/test_busted_guides.py` runs them as printed.
Changing the table was not enough for three kinds. A fixed interval needs `AS OF`, since busts come after its end. Bars and candles that were delivered must be asked for again. A database must apply `amended`.
