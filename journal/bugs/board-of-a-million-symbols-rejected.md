# A board of over 1,048,576 symbols had honest relays rejected

- **Found by** an independent model tester of proofs, with `tickproof symbols`.
- **Cause.** The verifier bounds the symbols in a table proof, to bound a false one's memory. The prover did not know.
- **Fix.** The prover counts the same symbols, and refuses at once as `over_limit`, naming the limit. A shorter window of the same feed is served.
- **Still open.** Such a board has no result. Raising the bound would let a false proof take four times the memory, and a frame holds only about three million short names.
- **Test.** `core/tests/proofs/frames.rs`, with a small limit. With `--ignored`, one symbol below the real limit verifies and the next is refused: that takes a minute and 6 GB, and passed.
- **Cost.** On a feed of over a million symbols, each update of a board reads the last table of each era in its window.
