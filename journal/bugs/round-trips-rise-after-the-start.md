# Timeouts were fixed at the start

Found by an independent model tester of the exchange, in two ways. Round trips rose from 20 to 200 ms, and no epoch was signed in 30 s of elections. And a member that had started while the far one was down
stopped the feed for good at the next failure.

**Cause.** openraft's lease and election timeout cannot change at run time, and came from the members that answered at the start. A lease under the round trip refuses every write.

**Fix.** openraft gets the constants for the farthest members, and its election timer is off. `consensus/campaign.rs` starts elections by the round trip as last measured by the clock readings, and drops
openraft's lease when the measured one has ended. A pre-vote is refused while a leader is heard, since a dropped lease does not return within a term. No read relies on a lease, so the models are unchanged.
A leader without a majority falls silent for longer each time, up to 2.25 s, since the others may have measured longer trips than it has.

**Test.** `distance::the_feed_goes_on_and_fails_over_after_the_round_trips_rise`, which failed before.

**Not taken.** The constants alone, which would take failover between near members from 0.35 to about 1.3 s.

**Cost.** A leader that is cut off from the members alone keeps its publishers for 750 ms, up from 150. A member that was slow just before it died keeps the others' timeouts long, at most 1.5 s, until it returns.
