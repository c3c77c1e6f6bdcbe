# One damaged page at the only relay made a restore give up all trades before it

**Found by** an independent model tester of the operator's tools. One bit was flipped in the file of a page with no trades. The members went on with a gap back to the backup, although every trades file was sound.

**Cause.** Files were proven only backwards, each by the next page.

**Fix.** Before a member in doubt accepts a gap, it follows the relays' trades files forwards from the head at which its log ended, and stores the pages that this builds (`rebuilding.rs`). They are checked against the chain once they reach it.

**Test.** `doubts::a_page_that_no_relay_has_is_made_anew_and_cuts_off_no_trades`.

**Left.** If the relays' trades do not reach back to the backup either, nothing proves what lies before the damage, and the gap grows by that.

**Cost.** In that case only, the outage lasts as long as rebuilding those epochs takes.
