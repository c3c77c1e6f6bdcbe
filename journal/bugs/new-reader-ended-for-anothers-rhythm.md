# A new reader was ended because another followed the same query

- **Found by** an independent model tester of `serve`.
- **How it showed.** It got `history_gone` for a window that it had never asked for, and `/query` got 503.
- **Cause.** The server had the other reader's last result proven again, with no other start to go back to.
- **Fix.** Once a relay refuses that result, new readers start at the present. Nobody joins a subscription whose first result would not do.
- **Test.** `late_readers_of_a_long_step_share_it_or_start_at_the_present_if_its_trades_are_gone` in cli/tests/commands/serve/sharing.rs.
- **Cost.** Such readers have a rhythm and a subscription of their own.
