# An amendment can name its trade by ref

## The problem

A venue busts by its own trade id, but `amend` wanted the exchange's `seq`, time, price and quantity. A bridge that keeps no acknowledgements has none of the first two, and no query filters by `ref`.

## Options

Only the last was built, and the search has not been timed at the full rate.

| Option | Why not |
|---|---|
| An index of refs | Every trade would pay for a rare request |
| The client lists the symbol's trades through a relay | The amending publisher would need `feed.toml`, a relay and the whole subscriber. A busy symbol sends megabytes for one row |
| The leader judges rows by ref directly | The rules for repeats would need a second form, and a second exhaustive test |
| The leader reads the minute on each side and names the trade. The client then sends an ordinary amendment | Chosen. The log, the records and the rules for repeats do not change |

A recovery between the two steps is caught by `was_time_ns`, and a rival correction by the old values.

## What keeps a repeat harmless

- A busted trade still fits. Otherwise a repeat would bust the trade that was published in its place under the same ref. Such a repeat is refused as ambiguous.
- A busted trade is reported with its values just before the bust, so the row equals the signed one.
- A correction must give the old values. With present values filled in, a repeat would undo a later correction.
- A search that reaches expired trades is refused, since a second match may be among them. For the same reason the leader commits an empty entry before it answers, as a deposed one may lack trades.

Trades that are signed after the search are not seen, so a ref that comes again within the minute makes only later runs ambiguous.
