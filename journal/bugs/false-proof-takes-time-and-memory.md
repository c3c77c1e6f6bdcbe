# A false proof can take 1.4 s or 257 MB (open)

- **Found by** [an earlier review](../false-frames.md).
- **Cause.** A proof is hashed from its leaves up, so it is known to be false only at its end. Both costs are bounded, by about twice what the largest true proof of that query takes.
- **Weighed, and not built.** Relays could send shorter updates under a tighter limit on nodes. But stored recordings and relays of the last release have the long ones, which must still verify.
  Each lane's path before its tree, or a table's digest before its names, would be a new format.
  A first pass that hashes a table's rows as they are read would need no memory for boards of sums. But a tile is decoded against its table, and shares one tree of paths with it, so boards of prices would gain nothing,
  and the trusted crate would hold a second reader of tables.
- **Test.** `core/tests/proofs/work.rs` and `memory.rs` expect the failures.
