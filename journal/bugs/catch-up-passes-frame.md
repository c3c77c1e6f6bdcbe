# A catch-up of a query with two bounds passed a frame, and ended the query

- **Found by** an independent model tester of proofs, with 16,000 symbols and 50 s away.
- **Cause.** Only what entered was held to a size. The leaving edge opens every lane of such a first window, for up to 256 results.
- **Fix.** The whole update is measured as it is written. If it passes 24 MiB beyond what its first epoch alone would take, its epochs are halved. Only what passes a frame with one epoch is refused,
  and writing stops there.
- **Test.** `core/tests/proofs/frames.rs`, with a small frame, and the second sweep of `cuts.rs`.
- **What failed.** Halving alone gave 15 of 50 results in 20 s on a busy machine, since each update was begun four times. So while the first window leaves, an update also has at most 16,384 results times lanes.
- **Cost.** An update that is too large is begun a few times.
