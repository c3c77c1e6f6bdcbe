# A replay that gained on the present was called stale

- **Found by** an independent model tester of the clients.
- **How it showed.** 20 s were replayed in 0.7 s, and `stale` came after 0.1 s.
- **Cause.** The timer was set from the replay's next epoch, which lay in the past.
- **Fix.** A replay is stale only once it has not gained for 2 s.
- **Test.** `a_replay_is_stale_only_once_it_has_stopped_gaining_on_the_present` in core/tests/proofs/verifier.rs.
- **Cost.** None.

A first try excused every query with a chosen start for 2 s after its first result. Six tests of the timers failed, rightly: the excuse now needs a result that is provably old.
