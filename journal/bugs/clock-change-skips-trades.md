# The exactly-once recipe lost trades at a change of clocks

- **Found by** an independent tester of the clients, a model.
- **How it showed.** With `WINDOW 8m EVERY 8m` aligned to New York, two results were 12 minutes apart, and four minutes' trades were in neither.
- **Cause.** Results follow the zone's clocks, and windows keep their length.
- **Fix.** A `SELECT *` whose windows cover all time except at a change of clocks is refused, with the window that would do. The check is made when subscribing,
  so cursors and recordings that hold such a query still open.
- **Test.** `trades_that_would_fall_between_windows_only_at_a_change_of_clocks_are_refused` in `crates/client/tests/cursor_file.rs`. The tester's script now
  accepts the refusal, and then requires both trades with the advised window.
- **What did not work.** Delivering them needs a longer window, which breaks what a window means, or an extra result, with which stored recordings would no
  longer verify.
- **Cost.** Such a query needs a longer window, another step or a fixed offset.
