# A live `DURING … EVERY` never turned stale

- **Found by** an independent model tester of the clients.
- **How it showed.** No client heard anything during a pause of 12 s.
- **Cause.** The verifier dropped `stale` for every interval.
- **Fix.** It does so only for one that was over when it was added. An interval in parts also gets `caught_up`.
- **Test.** `an_interval_turns_stale_unless_it_was_long_over_when_it_was_added` in core/tests/proofs/verifier.rs.
- **Cost.** None.
