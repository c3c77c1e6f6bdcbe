# 262,000 busts in its window ended a filtered query

- **Found by** the project's own list of known issues. An independent model tester showed it on the real programs.
- **How it showed.** A running count of one symbol's `amended_trades` ended, and the archive refused a new one.
- **Cause.** The same cap as in [the boards' case](one-file-of-busts-ended-netted-boards.md).
- **Fix.** The limit was first raised to the verifier's own, which is three times as high. Past that, [logs now come in pieces](../logs-in-pieces.md). That also serves an old interval after any number of later amendments.
- **Test.** `a_filtered_query_nets_full_pages_of_amendments_of_its_symbol` in core/tests/proofs/amendments/masses.rs, `an_old_result_is_served_however_many_amendments_came_later` beside it, and pieces.rs.
- **Cost.** None for other queries.
