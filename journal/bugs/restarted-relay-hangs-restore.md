# A relay that restarted during the outage made a restore wait for ever

**Found by** an independent model tester of the operator's tools, in a second round. The relay showed a head whose epochs it no longer had, and the only way on signed them again without their trades.

**Cause.** A relay stored whole pages and its newest head, and counted on the exchange for the epochs between.

**Fix.** At a clean stop, and once the feed has stood still for a second, a relay stores its checkpoint and the open page's epochs (`feed/src/follow/tail.rs`), and follows them at its next start.

**Test.** `doubts::a_relay_that_restarts_during_the_outage_still_hands_over_its_open_page`.

For a relay that crashes with the exchange, see relays-die-with-exchange.md.

**Cost.** One write of up to a page for each stop and each halt of the feed, and none while it moves.
