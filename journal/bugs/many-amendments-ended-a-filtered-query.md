# 262,000 busts in its window ended a filtered query

- **Found by** the project's own list of known issues. An independent model tester showed it on the real programs.
- **How it showed.** A running count of one symbol's `amended_trades` ended, and the archive refused a new one.
- **Cause.** The same cap as in [the boards' case](one-file-of-busts-ended-netted-boards.md).
- **Fix.** The limit is now the verifier's own, and the refusal names amendments. **The limit is about three times as high, and is not gone.** [The decision](../amendments-without-a-new-format.md) says what would remove it.
- **Test.** `a_filtered_query_nets_full_pages_of_amendments_of_its_symbol` in core/tests/proofs/amendments/masses.rs.
- **Cost.** None for other queries.
