# An honest relay's board with a `side` condition never verified in a wide market

- **Found by** an independent model tester of queries.
- **How it showed.** With 140,000 symbols, of which 35,000 traded in each epoch, an update of 30 epochs was rejected with "more nodes than a true proof has", from every relay and for ever.
- **Cause.** The prover worked out a lane's room from all of the symbols' lanes, and then proved the update by the market's one lane. The verifier allowed the nodes of one lane.
- **Fix.** The limit is now one function, `proof::work`, for both. The prover applies it to each attempt, by the lanes that the attempt really opens, and halves an update that passes it. That also covers an update which is cut to under a page, and only then changes its form.
- **Test.** `a_board_of_a_wide_market_that_has_missed_a_step_gets_updates_that_verify` in core/tests/proofs/ahead.rs.
- **Cost.** An update of over 4 MiB in one lane now comes in several. Nothing changes on the wire.
