# A false proof took 261 MB or 7 s, and can still take 2 s

- **Found by** [an earlier review](../false-frames.md).
- **Cause.** A proof is hashed from its leaves up, so it is known to be false only at its end. A board's rows, names and bars were built as they were read.
- **Fix.** Tables and tiles are hashed 256 rows at a time, and built only once they have verified (`core/src/verify/table.rs`). Until then a board of `open`, `high` or `low` keeps 16 bytes for each row of its last table.
  A row without trades, which no table has and which took two bytes, is rejected.

| Processor time and memory, in a release build on a busy machine | Before | Now |
|---|---|---|
| A million rows with one false name | 0.75 s, 261 MB | 0.14 s, under 0.1 MB |
| 60 MB of false eras whose rows have no trades | 7.2 s, 134 MB | 0.08 s, under 0.1 MB |
| The same with trades | 3.2 s, 134 MB | 2.0 s, under 0.1 MB |
| Empty nodes, for a query of 1, 100 and 400 symbols | 0.24, 0.43 and 0.97 s | The same |
| A true step of 2,000 rows: `count`, `vwap`, prices | 118, 234 and 494 µs | 94, 188 and 423 µs, since the window is no longer copied |

- **Still open.** The time. A relay can always change the last byte of the largest true proof, and a true table of 11 MB takes 0.14 s to hash.
- **What failed.** A limit of 4,600 nodes a lane, in place of 16,384, rejects four million false nodes for 400 symbols. But it leaves the time as it is from about 1,400 symbols, and the leanest true update of 512 symbols
  used 3.58 of its 4.45 million nodes with no full epoch among them. A limit that a true proof passes locks a subscriber out of every relay, so it was dropped.
- **Not built.** Shorter updates, or each lane's path before its tree, would be a new format. A liar would keep to the old one for as long as relays of 0.2.0 are accepted.
- **Test.** `core/tests/proofs/memory.rs`. `work.rs` expects the failure of time.
