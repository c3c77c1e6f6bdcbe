# An evicted subscription of `serve` ran on for a second

- **Found by** an independent model tester of subscribers' fixes.
- **How it showed.** With `--max-subscriptions 2` and different queries in turn, the relay held 12.
- **Cause.** The subscription noticed only at its next tick that its seat was gone.
- **Fix.** It is woken, and ends at once.
- **Test.** Only the tester's script shows it. A lasting test would have to time the server.
- **Cost.** None.
