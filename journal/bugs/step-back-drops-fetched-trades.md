# The step back dropped trades that the members had fetched

- **Found by** an independent model tester of changes to recovery.
- **How it showed.** A relay handed over all its history and was then given up. Another relay had stopped long before, so a true gap lay between them. The members stepped back to that one, and dropped the later trades without a word.
- **Cause.** [The step back](dying-relay-cuts-off-archive.md) looked only at what was missing, and not at what was held. [Its second form](step-back-forgotten.md) also took it for a relay that was erased and never given up.
- **Fix.** No member steps back once it holds a later file of trades. The gap then stays, and the members [take the earlier relay's part](stale-relays-files-only-salvaged.md) beside it. The open page that a step back drops goes to `salvage` too.
- **Test.** `doubts::histories::files_that_it_has_handed_over_stay_although_that_leaves_a_gap` and `the_trades_of_that_page_are_salvaged` failed without the fix. The model `taking_back` now also requires that no fetched file is dropped.
- **Cost.** A relay that dies between two of its files leaves a gap again, as in 0.4.0, unless the other relays reach that far. What the operator's own relays hold is fetched first.
