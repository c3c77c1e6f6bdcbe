# Python deadlocked when a worker thread read a result

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The interpreter froze in about one start of 20.
- **Cause.** `TradeWindow::visit` called Python under a block's lock, for which the iterating thread waited while it held the interpreter's.
- **Fix.** `visit` copies each run and unlocks. The session slides windows detached from the interpreter, and makes Python objects only after it has unlocked.
- **Test.** `a_visitor_holds_no_lock_that_sliding_needs` in `trade_window.rs`, and the test of threads in `python/tests/test_mishaps.py`.
- **Cost.** One more copy of each trade that is visited.
