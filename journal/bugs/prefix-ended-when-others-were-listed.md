# A running `LIKE` with `last` ended when unrelated symbols were listed

- **Found by** an independent model tester of queries.
- **How it showed.** A query of 20 copper contracts ended with `over_limit` after 17,000 other symbols had traded once.
- **Cause.** The relay had chosen to prove the prefix by the whole board, and the cursor bound every relay to that. Tables of a second era lack idle symbols.
- **Fix.** The query [starts over](../starting-over.md), and relays then choose its own lanes. Reading the choice showed a second fault: on a small feed that had two eras because of an upgrade, even a new query was sent to the board and refused. The choice now looks at the era.
- **Test.** core/tests/proofs/starting_over.rs, and `a_running_query_that_is_refused_asks_as_a_new_one_before_it_ends` in sim/tests/subscriber/refusals.rs.
- **Cost.** One result waits for two refusals and a first window.
