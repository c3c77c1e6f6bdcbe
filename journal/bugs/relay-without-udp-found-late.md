# A listed relay that gets no datagrams is found late (open)

- **Found by** an independent model tester of the clients. 0.2.0 does the same.
- **How it shows.** When the only other relay's firewall drops UDP, a failover takes 8 s. With three of four relays frozen it takes up to 30 s.
- **Cause.** Nothing answers, which is what a cut looks like. A subscriber whose datagrams have just worked then connects to one relay in 8 s, since [a crowd's connections](../after-a-cut.md) keep relays down when a cut ends.
- **Not built.** A subscriber could learn in calm times which relays answer only on a stream.
- **Test.** `a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams` in sim/tests/subscriber/known_issues.rs is expected to fail.
