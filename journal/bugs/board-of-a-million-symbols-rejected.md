# A board of over 1,048,576 symbols had honest relays rejected

- **Found by** an independent model tester of proofs, with `tickproof symbols`.
- **Cause.** The verifier bounded the symbols in a table proof, to bound a false one's memory. The prover did not know.
- **Fix.** The bound is gone, since [a false table now takes next to no memory](false-proof-takes-time-and-memory.md). The tester's 1.1 million symbols are listed.
- **What failed.** At first the prover counted the same symbols, and refused. That was prompt and true, but gave no result.
- **Still open.** A feed may have four million symbols, and no piece is shorter than an era. So a board is refused, as `over_limit`, if one era's table or its window's tiles pass a frame: at about 8 bytes and a name a row, two million names of 25 bytes do.
  A piece that ends within a table would be a new format. `a_board_is_served_if_one_era_passes_a_frame` expects that failure at a smaller scale; the full size was not run.
- **Test.** `a_board_holds_over_a_million_symbols` in `core/tests/proofs/eras.rs`, which takes gigabytes and is run with `--ignored`.
- **Cost.** A true board takes about 300 bytes a symbol at the subscriber, so up to 1.2 GB. One of 0.2.0 still rejects it.
