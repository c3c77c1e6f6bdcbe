# A joiner was slow to find a relay that had returned

- **Found by** an independent model tester.
- **How it showed.** With four relays listed and down, it took 10 to 33 s to find the one that came back.
- **Cause.** Silence was taken for a crowd's doing, and steps were 8 s apart.
- **Fix.** Relays that a crowd has filled say so within 8 s. After a longer silence from all, a joiner goes round the list in 8 s, at no more than a long search's pace.
- **Test.** `a_joiner_finds_the_one_relay_of_four_that_returns_within_a_round` in sim/tests/subscriber/exits.rs.
- **Cost.** Up to 0.8 packets a second from a joiner while all relays are down. The first long pause remains, so after a short outage it can still take 20 s.
