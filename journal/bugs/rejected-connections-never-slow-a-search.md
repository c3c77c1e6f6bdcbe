# Where connections are rejected and datagrams pass, a search never slows (open)

- **Found by** an independent model tester of the clients. 0.2.0 does the same.
- **How it shows.** A subscriber has a query that needs a stream. After a minute it still sends about 9 packets a second, where it should send under one.
- **Cause, by reading.** `refund_connection` gives the purse back the cost of a connection that failed at once, also if a cookie prompted it and no step paid for it.
- **Not built.** Noting on each link whether a step has paid. Nothing is lost or late, and every change to the search has moved the crowds' figures.
- **Test.** `a_search_slows_down_although_connections_are_rejected` in sim/tests/subscriber/known_issues.rs is expected to fail.
