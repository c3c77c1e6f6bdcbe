# A long board of many thinly traded symbols is refused (open)

- **Found by** an independent model tester of proofs: 30,000 symbols, of which 17,000 trade each second.
- **Cause.** Each era in the window lists its symbols again, and an update by tables cannot be cut. Eras are signed.
- **Done.** The relay stops writing at a frame's size and refuses as `over_limit`, where it built the whole proof first. The manual names the limit.
- **Weighed, and not built.** Leaving out names that the subscriber has would gain a constant, and a day can have 13,500 eras. Pieces by era would be a new kind of update, and gigabytes.
  Lanes take 1 to 2 kB a symbol in every piece, so they end at about 37,000 symbols, and the verifier refuses them for a board of sums to bound its memory. A cure needs tables that are signed across eras.
- **Test.** `core/tests/proofs/frames.rs` expects the failure.
