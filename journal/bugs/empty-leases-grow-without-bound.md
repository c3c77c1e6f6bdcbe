# Leases with no query grew a relay without bound

- **Found by** an independent model tester of the relay.
- **How it showed.** One socket opened 1.5 million in 25 s, past the gauge's limit.
- **Cause.** Only the gauge bounded leases by the limit on queries.
- **Fix.** The door does too.
- **Test.** `leases_with_no_query_count_against_the_limit_on_queries` in sim/tests/subscriber/greed.rs.
- **Cost.** None.
