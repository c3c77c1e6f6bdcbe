# Open, but shorter: with every clock paused, old results can be fresh

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** After a pause of 10 s that no clock counted, and behind a relay as late, results were fresh at 10 s old.
- **Cause.** The subscriber gets exactly the same bytes at the same readings as with no pause, so no rule can tell the two apart. Only a new nonce can, and the
  relay may withhold its answer until the bound lapses.
- **Fix.** It cannot be removed, so it is shortened from 240 s to 55 s. Only a nonce of the last 55 s proves freshness, and one rides on every renewal.
  [The design](../what-a-subscriber-cannot-know.md#all-of-its-clocks-pause) has the two attempts that failed first.
- **Test.** `a_pause_of_every_clock_goes_unnoticed_for_under_a_minute` in the simulator. For what remains,
  `known_issue_an_old_result_is_fresh_if_every_clock_paused_and_the_relay_is_as_late` in `crates/core/tests/proofs/freshness.rs` and the scene
  `paused_subscriber_clocks` are expected to fail.
- **Tests that changed.** A relay that holds every nonce for 10 s looks exactly like this fault, so `a_held_nonce_does_not_spoil_a_good_bound` can hold for
  only 52 s, where it ran for 120. Two tests that count nonces allow the new rate. Three tests of the verifier have the new lifetime. The simulator now
  counts a backdated answer as a lie, since the subscriber meets a second one before it leaves, and blames the relay.
- **What the fix broke.** An independent model tester of it found three regressions. After a halt of 40 s, timely results stayed not fresh for 10 s, since the
  nonce sat out its pause: it is now sent again when results flow. At a round trip of 500 ms a halt of 20 s cost up to 21 s, since an answer that had waited
  for the exchange passed for a far path's usual one: an answer that is a second slower than the last is now followed by a new nonce at once. And a cut of 40 s
  made an hourly query stale: a lapse now counts only once a result is due. The tests are
  `an_outage_that_outlasts_the_bound_leaves_results_fresh_soon_after_and_a_long_step_alone` and
  `a_far_subscriber_whose_nonce_waited_out_a_halt_asks_again_before_its_bound_lapses`.
- **Cost.** Three times as many proofs of time. After an outage of over 30 s, results are not fresh until a nonce is answered. The design lists the figures
  of crowds that moved.
