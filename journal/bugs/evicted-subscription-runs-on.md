# An evicted subscription of `serve` ran on for a second

- **Found by** an independent model tester of subscribers' fixes.
- **How it showed.** With `--max-subscriptions 2` and different queries in turn, the relay held 12.
- **Cause.** The subscription noticed only at its next tick that its seat was gone.
- **Fix.** It is woken, and ends at once.
- **Test.** `a_subscription_that_nobody_reads_yields_its_seat_and_ends` counts the server's sockets. It needs a query with a long step: a first try passed without the fix, since each result woke the subscription.
- **Cost.** None.
