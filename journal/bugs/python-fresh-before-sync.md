# Python's `query` and `latest()` judged a result before a slow sync

- **Found by** an independent model tester of the connectors.
- **How it showed.** With a sync of 3 s, both returned results of that age as fresh.
- **Cause.** The receipt and the cursor were synced after the verdict.
- **Fix.** Both judge again last.
- **Test.** `test_a_single_result_is_judged_after_a_slow_disk_has_held_it_up`.
- **Cost.** None.
