# A far subscriber ignored three cookies in four

- **Found by** an independent model tester of the clients. 0.2.0 does the same.
- **How it showed.** At a round trip of 420 ms, with one of two relays dead, joiners waited up to 104 s and failovers took 10 s.
- **Cause.** A cookie of over 380 ms was taken to have [stood in a queue](../false-alarms.md), although none had ever been quicker.
- **Fix.** It must also be 80 ms slower than the quickest ever. On real processes both now take under 2 s. Nothing changes for a subscriber that has had one cookie within 300 ms.
- **Still open.** Such a one takes 8 to 21 s to fail over to a relay that far, and so does a far one to a relay that is 80 ms farther. Judging each relay by its own cookies would answer every first one, and that is what kept shared links full.
- **Test.** `subscribers_who_are_far_from_every_relay_soon_pass_a_dead_one` in sim/tests/subscriber/exits.rs, which waited 48 s. `a_failover_from_a_near_relay_soon_reaches_a_far_one` expects the failure.
- **Cost.** A joiner whose link is full from its start answers more cookies. The crowds' tests pass unchanged.
