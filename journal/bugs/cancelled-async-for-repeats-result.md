# A cancellation under `async for` repeated a finished result

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Ctrl-C during the handler made its result come again, although the next had been asked for.
- **Cause.** `__anext__` yielded to the event loop before it settled the result in hand.
- **Fix.** It settles first.
- **Test.** `test_asking_for_the_next_counts_although_a_cancellation_waits` in `python/tests/test_mishaps.py`.
- **Cost.** None.
