# A new query was answered from a history that had been given up

- **Found by** an independent model tester of recovery.
- **How it showed.** After a recovery, a relay that came back with its old folder answered 9 to 16 of 24 queries of an interval with lost trades. They exited with 0, and their receipts verified.
- **Cause.** A query that named its first epoch started with no time proof, so any signed head would do.
- **Fix.** Every query waits for a nonce, and ignores signatures from well before it. See [the decision](../queries-first-learn-the-present.md).
- **Test.** `no_new_query_is_answered_from_a_history_that_has_been_given_up` in core/tests/proofs/verifier.rs, and `the_past_is_served_without_the_exchange_only_to_those_who_ask_for_that` in cli/tests/commands/rewrites.rs.
- **Cost.** Intervals, replays and resumes start one nonce later, and wait while the exchange is down unless they are `unconfirmed`.

Three tests replay from a relay that answers no nonce or is 20 s behind. They now ask for `unconfirmed`, so that they keep their workloads: two in sim/tests/subscriber/freshness.rs and the one in client/tests/reading.rs. The simulator's kill amid first windows keeps its workload in the same way, and also runs with the default.
