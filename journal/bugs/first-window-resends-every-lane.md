# A first window repeated every idle lane for each 32 KiB of a busy one

- **Found by** an independent model tester of proofs: 143 MB for 22 MB of trades, beside 60,000 idle symbols.
- **Cause.** Each piece opens every lane, and ended once any lane had written 32 KiB. Past 24 MiB, lanes shared that evenly, which with very many of them cut nearly every epoch.
- **Fix.** A lane's room grows with the number of lanes, so a piece brings about as much as it repeats. A piece that is too large is [halved](catch-up-passes-frame.md).
- **Test.** `core/tests/proofs/frames.rs`.
- **Cost.** From 512 symbols on, such pieces are fewer and larger.
