# One allowed file of busts ended every board of `amended_trades`

- **Found by** an independent model tester of amendments.
- **How it showed.** 96,000 busts across 4,000 symbols ended a running board, with a reason that spoke of 64 MiB.
- **Cause.** The prover capped the notices and rows of an update at 262,144, and a board counted each amendment three times.
- **Fix.** The prover counts what the verifier counts, for each walk apart. See [the decision](../amendments-without-a-new-format.md).
- **Test.** `boards_are_served_after_full_pages_of_amendments_of_every_symbol` in core/tests/proofs/amendments/masses.rs.
- **Cost.** Such an update takes megabytes, where it was refused.
