# A query that no relay would serve was never told of a rewrite

- **Found by** an independent model tester of recovery.
- **How it showed.** A cursor resumed after its window had expired. It ended with `history_gone`, and its file kept 14 lost trades.
- **Cause.** Only an update or a time proof could show the new history, and the refusals came first.
- **Fix.** The end is held back until a hidden query has compared the query's mark with the present. That also covers rollbacks, which no time proof shows.
- **Test.** `a_query_that_no_relay_will_serve_is_told_before_it_ends` in cli/tests/commands/rewrites.rs.
- **Cost.** The end of a query that has had a result takes one more request, and waits while the exchange is down.
