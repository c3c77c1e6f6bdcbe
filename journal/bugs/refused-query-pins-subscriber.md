# One refused query kept a subscriber at a draining relay

- **Found by** an independent model tester of the relay.
- **How it showed.** It stayed for the whole drain of 20 s.
- **Cause.** Planned moves ran only while no query was late, and a declined one always is.
- **Fix.** Only the queries that home is serving can hold up a move from a leaving relay, or to the preferred one.
- **Test.** `a_refused_query_keeps_nobody_at_a_draining_relay` in sim/tests/subscriber/exits.rs.
- **Cost.** None.
