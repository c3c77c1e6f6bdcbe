# Editing a list

**Problem.** An edited list is a new query, so all of its symbols were proven again from the start of the day. Even on a feed that is 100 s old, the first window of 20 symbols takes 14 kB.

**Choice.** The subscriber asks for [two hidden parts](../crates/core/src/verifier/edits.rs). One resumes the old list's cursor for the symbols that stay, and the other is a new query of those that were added. At the new list's first result the verifier joins their windows. Relays need no change, and on any trouble the list is asked for whole.
In the simulator, the five seconds around an edit of one symbol in 20 cost under a sixth of a first window more than any other five seconds. The test asserts that.

Only `SINCE` lists are divided. A sliding window holds nodes that depend on where its first window ended, and a relay expects those of every lane. A recording needs the proof of the whole.

## Options that were not built

| Option | Why not |
|---|---|
| Prove the added symbols up to the old list's last edge, in one hidden query | That edge has passed, so the proof gives no totals there, and the next update would walk every lane. That is an estimated third of a first window |
| Let the relay notice the overlap | It needs a new form of update, and makes one query's proof depend on another's window |
| Keep both parts for ever, and join their rows | Removed symbols would go on costing bytes, and each edit would add a part |

## Bugs on the way

A list in one row gave a wrong `open`, `close` or `last` after an edit, with honest relays. Such a row orders its symbols' trades by sequence number, but a part of one symbol is sent none and lets epochs stand in for them.
Every test had a row for each symbol. Lists that need sequence numbers are now never divided. Asking each part for those numbers would take a new query form, for lists that quotes do not serve either.

Hidden queries were numbered from 2<sup>31</sup>, and the end of a query with such a number is how a ping is written. So a check of history was never dropped from a stream. They now start higher.
