# One damaged page at the only relay made a restore give up all trades before it

**Found by** an independent model tester of the operator's tools. One bit was flipped in the file of a page with no trades. The members went on with a gap back to the backup, although every trades file was sound.

**Cause.** Files were proven only backwards, each by the next page.

**Fix.** Before a member in doubt accepts a gap, it follows the relays' trades files forwards from the head at which its log ended, and stores the pages that this builds (`rebuilding.rs`). They are checked against the chain once they reach it.

**Test.** `doubts::a_page_that_no_relay_has_is_made_anew_and_cuts_off_no_trades`.

**Second fix,** for relays whose trades do not reach back to the backup either. A trades file was checked only against its page, yet each of its heads names the one before. So a member in doubt now asks every relay for each
trades file whose page is lost, and keeps it on that chain (`salvage.rs`, `Archive::salvage`). Where the chain breaks, a signature by the backup's key or a later one stands in, as it did for a stale relay's checkpoint.

**Tests.** `doubts::nor_does_it_if_the_trades_that_would_make_it_have_expired`, and in the forest `trades_without_their_page_are_taken_on_the_next_head_or_else_on_a_trusted_key`.

**Wrong guess.** That a head would prove the sound page files too. In format 2 it holds their digest only hashed together with the rest of a checkpoint, so those summaries stay a gap, and no query proves the trades.

**Cost.** In that case only, the outage lasts as long as rebuilding those epochs takes. A gap in the summaries costs one request a page to each relay, which answers at least 400 a second.
