# A catch-up made a subscriber slow to leave a dead relay

- **Found by** the simulator's `a_relay_may_die_between_the_results_of_a_catch_up`, once replays waited for a nonce.
- **How it showed.** A subscriber that had just caught up had not left its dead relay 1.5 s later.
- **Cause.** The age of the replay's results was taken for its relay's usual lateness, which put the deadline at its limit.
- **Fix.** A result that was already late when its query was added says nothing about the relay.
- **Test.** That test, which now runs with and without `unconfirmed`.
- **Cost.** None.
