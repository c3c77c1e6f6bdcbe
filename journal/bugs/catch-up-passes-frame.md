# A catch-up of a query with two bounds passed a frame, and ended the query

- **Found by** an independent model tester of proofs, with 16,000 symbols and 50 s away.
- **Cause.** Only what entered was held to a size. The leaving edge opens every lane of such a first window, for up to 256 results.
- **Fix.** The whole update is measured as it is written. If it passes 24 MiB beyond what its first epoch alone would take, its epochs are halved. Only what passes a frame with one epoch is refused,
  and writing stops there.
- **Test.** `core/tests/proofs/frames.rs`, with a small frame, and the second sweep of `cuts.rs`.
- **Not taken.** Counting every lane when choosing how many results to send would make a catch-up of 1,000 symbols one update for each result, and still bound nothing.
- **Cost.** An update that is too large is begun a few times.
