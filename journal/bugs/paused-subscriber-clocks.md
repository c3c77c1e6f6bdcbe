# Open: with every clock paused, old results can be fresh

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** After a pause of 10 s that no clock counted, and behind a relay as late, results were fresh at 10 s old.
- **Cause.** The subscriber gets exactly the same bytes at the same readings as with no pause, so no rule can tell the two apart. Only a new nonce can, and the
  relay may withhold its answer until the bound lapses.
- **Fix.** None. The manual states the four minutes, and advises a restart after a pause.
- **Test.** `known_issue_an_old_result_is_fresh_if_every_clock_paused_and_the_relay_is_as_late` in `crates/core/tests/proofs/freshness.rs`, which is expected to
  fail.
- **What did not work.** A shorter bound was weighed, and not built. It only shortens the exposure: 30 s would take some 200,000 proofs of time a second from 2
  million subscribers, and a few lost ones would suspend freshness. At today's one nonce a minute the bound could last little under two minutes, where one
  late answer would suspend it. That halves a time in which every promise is still broken, and only against a relay that withholds on purpose and knows of
  the pause: any other gives it away with its first present epoch or proof of time.
- **Cost.** None.
