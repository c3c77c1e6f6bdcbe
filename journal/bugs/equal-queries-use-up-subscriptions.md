# Readers of one long step each took a subscription

- **Found by** an independent model tester of `serve`.
- **How it showed.** Readers of an hourly query that joined 38 s apart filled the server.
- **Cause.** Heartbeats pushed the last result out of the log, and a merge looked only at the entries.
- **Fix.** A merge compares the last results, which a log always knows.
- **Test.** `late_readers_of_a_long_step_share_it_or_start_at_the_present_if_its_trades_are_gone` in cli/tests/commands/serve/sharing.rs.
- **Cost.** None.
