# `AS fresh` gave CSV two columns of one name

- **Found by** an independent model tester of `serve`.
- **How it showed.** A program that reads by name got the wrong one.
- **Cause.** CSV adds `end_ns` and `fresh`, which queries do not reserve.
- **Fix.** Such a request for CSV gets status 400.
- **Test.** `strangers_mistakes_and_requests_past_a_limit_are_refused` in cli/tests/commands/serve/requests.rs.
- **Not taken.** Reserving the names in every query. Stored cursors and recordings may use them.
- **Cost.** None.
