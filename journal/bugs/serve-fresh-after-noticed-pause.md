# `serve` marked old results fresh after a pause that its clients had noticed

- **Found by** an independent model tester of `serve`.
- **How it showed.** After all its clocks had paused for 15 s, results of up to 20 s old were fresh.
- **Cause.** A subscription with no bound on time borrowed that of the server's own query, also when it had just dropped a disproven one.
- **Fix.** Each subscription's results are judged by its own bound alone.
- **Test.** `no_old_result_is_fresh_after_a_pause_that_only_the_readers_subscription_has_noticed` in cli/tests/commands/serve/sharing.rs.
- **Cost.** None, since a query has a bound before its first result.
