# A relay that refused a query hid one that gets no datagrams

- **Found by** an independent model tester. The first result took 46 to 105 s, and 2 s if the refusing relay was dead.
- **Cause.** A search tries a stream after a silence or after 16 steps. Each refusal ended the silence, and a joiner's steps are seconds apart by then.
- **Fix.** A list of under 16 gets its second round by stream if some steps met a refusal of a query and others nothing. Relays that a user names had that round already.
- **Test.** `a_relay_that_refuses_a_query_hides_none_whose_firewall_drops_datagrams` in sim/tests/subscriber/exits.rs.
- **Still open.** Relays with no seat hide it too, as a second tester showed: joiners waited 29 to 58 s. Counting those refusals was built, and passed its test and the subscribers' suite. It was dropped, since a dead relay beside full ones
  looks the same, and each displaced subscriber would then connect to every survivor. `relays_that_have_no_seat_hide_none_whose_firewall_drops_datagrams` expects the failure.
- **Cost.** One connection to each relay in such a search. Longer lists and refusals of a whole lease are unchanged, since a crowd meets those. So is [a failover among silent relays](relay-without-udp-found-late.md).
