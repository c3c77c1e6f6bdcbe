# A relay could hide a newer list of relays

- **Found by** an independent model reader of the code.
- **How it showed.** In the simulation, a subscriber with 20 queries stayed at a removed relay for good.
- **Cause.** A list comes with any relay's answer, but some subscribers asked no other relay: those with many queries, those with a preferred relay, and those who wait for datagrams to pass.
- **Fix.** When a race is due, they ask another relay for no query. A relay now gives such a lease a turn if it lacks the list.
- **Test.** `a_relay_cannot_hide_a_newer_list` in sim/tests/subscriber/exits.rs, for each kind and transport.
- **Cost.** Three packets or one connection, and a seat for 5 s, about every 40 s. A subscriber at its preferred relay now shows its address to the others. A relay of 0.2.0 answers only by stream, and so does any with a list that fits no train.
