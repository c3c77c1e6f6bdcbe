# A lost settlement price got no `rewritten`

- **Found by** an independent model tester of the clients.
- **How it showed.** A `watch` kept a vwap of 9500 where the exchange had 9100, running or resumed.
- **Cause.** An interval was forgotten at its last result.
- **Fix.** Its mark is kept, and checked by a hidden query at each resume and whenever the client meets a newer timeline or stint. Python's `subscribe` raises `SubscriptionEnded` if no result follows.
- **Test.** `an_interval_that_has_had_its_result_is_told_running_or_resumed` in cli/tests/commands/rewrites.rs.
- **Cost.** A run whose intervals are all answered needs the network to end.
