# Acknowledged trades had reached no relay

**Found by** an independent model tester of the known issues. The members' line to the relays was cut, trades were acknowledged for 10 s, and the members then lost their disks.

**Cause.** An acknowledgement waited only until the head had been offered to whichever relays were linked.

**Fix.** It waits until a relay has stored the epoch. [acknowledging-what-is-stored.md](../acknowledging-what-is-stored.md) has the rule and its costs.

**Tests.** The exchange's `doubts::custody` tests, the model `custody`, and the scene `acknowledged_beside_no_relay`, which failed before.
