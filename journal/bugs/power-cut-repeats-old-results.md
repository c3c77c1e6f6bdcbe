# A power cut repeated results far older than a second

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Three of four bars came again into a pipe, after a cut 7 s later.
- **Cause.** The cursor was synced only within a later write.
- **Fix.** `CursorFile::keep_up` syncs once that is due, and is called at least twice a second while the client waits.
- **Test.** `the_last_results_before_a_lull_are_synced_during_it` in `crates/cli/tests/commands/outputs.rs`.
- **Cost.** One more sync after a burst of results.
