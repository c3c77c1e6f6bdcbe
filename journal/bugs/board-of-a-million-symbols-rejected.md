# A board of over 1,048,576 symbols had honest relays rejected

- **Found by** an independent model tester of proofs, with `tickproof symbols`.
- **Cause.** The verifier bounded the symbols in a table proof, to bound a false one's memory. The prover did not know.
- **Fix.** The bound is gone, since [a false table now takes next to no memory](false-proof-takes-time-and-memory.md). The tester's 1.1 million symbols are listed.
- **What failed.** At first the prover counted the same symbols, and refused. That was prompt and true, but gave no result.
- **Test.** `a_board_holds_over_a_million_symbols` in `core/tests/proofs/eras.rs`, which takes gigabytes and is run with `--ignored`.
- **Cost.** A true board takes about 300 bytes a symbol at the subscriber, so up to 1.2 GB. One of 0.2.0 still rejects it.
