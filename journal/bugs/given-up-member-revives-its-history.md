# A member that was given up brought its history back

- **Found by** an independent model tester of recovery.
- **How it showed.** A recovery gave up a member and the last seconds. In a second restore that member started with its old disk, and its log won the election. `recover` called the present history a fork, never ended, and advised giving up the relays that held it.
- **Cause.** Any history that parted from the log's counted as a fork. But only the root key starts a timeline, so a later timeline is the operator's word that the log's tail was given up.
- **Fix.** A head of a later timeline is never a fork, and the leader takes it back over the log's tail. The log's streams are then forgotten, even if both histories have as many trades.
- **Test.** `doubts::histories::nor_does_a_member_that_was_given_up_bring_it_back` and `not_even_beside_a_relay_that_has_fewer_epochs_of_the_present_one` failed without the fix. The tester's script passes. The scene `given_up_nodes_return` plays it too, and then takes the lost history back on purpose.
- **Cost.** A restore from a backup of a history that was given up now follows the later timeline without asking, unless its relays are passed to `--without`. The backup keeps its own trades.
