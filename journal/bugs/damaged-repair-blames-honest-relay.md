# Open: an honest relay is `rejected` when a datagram and its repair are damaged and TCP is blocked

- **Found by** the simulator.
- **How it showed.** With 30% of datagrams damaged on the path, subscribers that cannot connect report the relay as a liar, and shun it for 30 s.
- **Cause.** Two bad trains count as proof of a lie unless a connection clears the relay. But the path can cause both the damage and the silence.
- **Fix.** None. A liar that takes no connection sends the same bytes as such a path delivers.
- **Test.** `nor_if_the_repairs_are_damaged_too` in sim/tests/subscriber/exits.rs, which is expected to fail.
- **What failed.** I let only a stream blame a relay. A liar that takes no connection was then never reported, and the audit failed, so that was undone. A checksum in each train would tell chance damage from a careless lie, but any liar could send bad checksums. It was not tried. Relays of 0.4.0 send none, so a train that lacks one would still be either damaged or a lie.
- **Weighed, and not built.** The trains could go on while the connection is tried, and one that verifies could clear the relay. That helps only while no other relay has become home, since a relay that was left sends no more trains.
- **Cost.** None.
