# `OPTIONS /readyz` passed in an outage

- **Found by** an independent model tester of `serve`.
- **How it showed.** HAProxy's default check kept a stale `serve` in use, and one with no `Host` marked a sound one down.
- **Cause.** `OPTIONS` was answered before routing, and the guard wanted a host.
- **Fix.** The health pages answer every method, with or without a host.
- **Test.** `a_query_gives_json_or_csv_and_nothing_once_results_are_stale` in cli/tests/commands/serve/requests.rs.
- **Cost.** None.
