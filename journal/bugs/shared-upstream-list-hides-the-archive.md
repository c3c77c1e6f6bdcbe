# Relays that shared a list of upstreams hid the archive from clients

**Found by** an independent model tester of deployments. They answered `busy` without end for history that had expired upstream.

**Cause.** Each waited for a final word from itself, and from its sibling, which waited in turn.

**Fix.** A relay counts neither itself, nor the "missing" of a relay that is no nearer to the exchange.

**Test.** `waits::so_it_is_at_a_site_whose_relays_name_themselves_and_each_other` in the feed's suite.
