# Python's `Unchanged` was fresh at 6 s old

- **Found by** an independent model tester of the clients.
- **How it showed.** It had waited for a full disk.
- **Cause.** Only results were judged again when they were handed over.
- **Fix.** `Unchanged` is too.
- **Test.** `test_an_unchanged_event_that_a_full_disk_held_up_is_not_fresh` in python/tests/test_mishaps.py.
- **Cost.** None.
