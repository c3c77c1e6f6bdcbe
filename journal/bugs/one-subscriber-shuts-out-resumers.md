# One lease kept resumers out of an idle relay

- **Found by** an independent model tester of the relay.
- **How it showed.** While one lease repeated a Want, a failover by datagram took 8 s.
- **Cause.** Each Want counted as a return from a cut, and a query that had never been sent anything looked cut off.
- **Fix.** Such a query is no return. The address that has lately added most to the returns, or to the catch-ups, keeps out only its own strangers (`Tally`).
- **Test.** `leases_that_claim_a_cut_keep_nobody_else_from_resuming` in sim/tests/subscriber/greed.rs.
- **Tried.** Counting each lease once was weighed and not built, since nine leases would have done as well.
- **Cost.** Two addresses together can still do it.
