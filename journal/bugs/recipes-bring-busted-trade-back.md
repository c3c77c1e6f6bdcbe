# The manual's recipes brought a busted trade back

- **Found by** an independent model tester of the clients.
- **How it showed.** The guide's `store.py`, with the rule for amendments added, had the trade again after a clean restart.
- **Cause.** Neither recipe skipped the `repeated` trades of a resumed result, and a primary key does not drop a trade that has been deleted.
- **Fix.** Both skip them. The guide's Python program also stops at a rewrite, which it had ignored.
- **Test.** `test_the_script_does_not_bring_back_a_trade_that_was_deleted` in python/tests/test_guides.py, which runs the script as printed.
- **Cost.** None.
