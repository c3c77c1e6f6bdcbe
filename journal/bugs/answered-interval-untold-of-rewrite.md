# A lost settlement price got no `rewritten`

- **Found by** an independent model tester of the clients.
- **How it showed.** A `watch` kept a vwap of 9500 where the exchange had 9100, running or resumed.
- **Cause.** An interval was forgotten at its last result.
- **Fix.** Its mark is kept, and checked by a hidden query at each resume and whenever the client meets a newer timeline or stint. Python's `subscribe` raises `SubscriptionEnded` if no result follows.
- **Test.** `an_interval_that_has_had_its_result_is_told_running_or_resumed` in cli/tests/commands/rewrites.rs.
- **Cost.** A run whose intervals are all answered needs the network to end.

The first fix checked one mark at a time. An independent model tester of that fix found that resuming 100 answered intervals then took 78 s. The checks now run together, as the queries did. `each_of_many_answered_intervals_is_told_once` has 300.
