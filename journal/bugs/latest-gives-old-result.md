# After Ctrl-C, `latest()` gave the last call's result

- **Found by** an independent model tester of the connectors.
- **How it showed.** It was seconds old, and marked as not fresh.
- **Cause.** A result that Ctrl-C discards comes again, and the next call took any result for its own.
- **Fix.** It checks the query's number.
- **Test.** `test_latest_is_the_newest_although_ctrl_c_has_discarded_the_last`.
- **Cost.** None.
