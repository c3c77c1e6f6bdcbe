# A refused query slowed its neighbours' failover from 0.2 s to as much as 17 s

- **Found by** an independent model tester of relays.
- **How it showed.** Subscribers had a light query, and one that every running relay refused. After home froze, the light one had no result for 6 to 17 s.
- **Cause.** All queries shared one search, which the refused one kept going for ever. It was patient and in debt when the light query needed it, and no standby was kept.
- **Fix.** Queries in trouble of their own are [set aside](../queries-aside.md), with their own search and budget.
- **Test.** `a_stuck_query_slows_no_failover` in sim/tests/subscriber/neighbours.rs.
- **Cost.** A subscriber with such a query also pings a standby, and has a second budget to spend.
