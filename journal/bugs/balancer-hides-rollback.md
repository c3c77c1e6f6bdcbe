# A load balancer hid a rollback

**Found by** an independent model tester of backups and restores. Three relays shared one listed address. The leader reached one that was behind, and signed over acknowledged trades.

**Cause.** One answer counted for every relay at an address.

**Fix.** A relay with credentials shows its newest head to each upstream that it links to. A cold start gives the relays a second to link.
Calling the address many times was rejected, since a balancer may send every call to one relay.

**Test.** `doubts::witnesses::a_relay_that_shares_its_address_shows_its_head_unasked`.

**Still open** if the relay that confirmed the trades is down, or has no credentials. `known_issue_a_load_balancer_hides_no_relay_that_is_down` is expected to fail.
The rolled-back members then get the same answers as in an honest start from the same images, with that address's only relay behind. Two witnesses of the operator's own rule it out, and [one fix is left to try](minority-of-relays-confirms.md#what-stays).

**Cost.** A cold start takes at least a second, and each link makes one more call.
