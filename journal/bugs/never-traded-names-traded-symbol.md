# `never_traded` named a symbol that had traded

- **Found by** an independent model tester of the clients and connectors.
- **How it showed.** A relay that had been cut off for 5 s served a replay, and its head was from before the symbol's first trade.
- **Cause.** Any head that covered the first window was taken, however old.
- **Fix.** A query now [takes only recent heads](../queries-first-learn-the-present.md), so the event holds as of a few seconds before the query began.
- **Test.** `no_new_query_is_answered_from_a_history_that_has_been_given_up` in core/tests/proofs/verifier.rs.
- **Cost.** None.
