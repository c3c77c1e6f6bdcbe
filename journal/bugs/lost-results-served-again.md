# After a recovery, `serve` handed out results of the lost history

- **Found by** an independent model tester of `serve`.
- **How it showed.** A reader that resumed before the branch got the lost results again from memory. With an hourly step it got no `rewritten` either.
- **Cause.** A log matched a place against any of its entries, and no subscription heard what another had seen.
- **Fix.** The server knows the latest key and stint that any of its clients has verified. No reader joins a log before a result of an earlier one, or before a result that a `rewritten` follows.
- **Test.** `a_result_of_a_lost_history_is_given_to_no_later_reader` in cli/tests/commands/serve/sharing.rs. The rule itself is tested in serve/src/log.rs.
- **Cost.** After a restart of the exchange or a change of key, a reader that is behind needs a replay.
