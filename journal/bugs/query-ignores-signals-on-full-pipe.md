# `query` ignored signals and `--timeout` on a full pipe

- **Found by** an independent tester of the clients, a model.
- **How it showed.** It still ran 20 s after SIGTERM.
- **Cause.** It caught the signals, and then blocked in a write.
- **Fix.** `query` and `symbols` write on a thread, within their wait. The watchdog of `watch` is in `signals.rs`, for every command that may be stuck.
- **Test.** `a_reader_that_does_not_read_holds_up_neither_a_signal_nor_the_timeout` in `crates/cli/tests/commands/query.rs`.
- **Cost.** `--timeout` now also ends the wait for a slow reader.
