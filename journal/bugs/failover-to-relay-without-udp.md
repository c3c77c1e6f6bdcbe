# A failover to relays without UDP took 8 to 30 s

- **Found by** the simulator, and then left in the manual as a known issue.
- **How it showed.** Home served by datagram and died. The only other relay's firewall dropped datagrams.
- **Cause.** Silence after working datagrams looks like a cut, in which a crowd must not turn to streams. So a stream got one step in nine or more.
- **Fix.** A subscriber whose pings for a standby have gone unanswered while home served knows that this is no cut. Its first steps take turns between the transports.
- **Test.** `a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams` in sim/tests/subscriber/paths.rs, which was expected to fail.
- **Cost.** Such a subscriber opens up to three connections early in a cut. The failover is still slow if home and a standby that takes datagrams fail together.
