# A lost `--prefer` relay was never asked again

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With the listed relays out of reach, no result came in 80 s after it had restarted.
- **Cause.** A search asked it only in its very first step.
- **Fix.** It has every fourth turn.
- **Test.** `an_unlisted_preferred_relay_is_asked_again_while_no_listed_one_answers` in `crates/sim/tests/subscriber/failover.rs`.
- **Cost.** With `--prefer`, a round of the list takes a third longer.
