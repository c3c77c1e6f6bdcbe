# A failed `subscribe` stored each place under another query in Python

- **Found by** an independent tester of the clients, a model.
- **How it showed.** The next run skipped 514 trades and stored 271 twice.
- **Cause.** As in [JavaScript](answered-interval-mixes-up-query-ids-js.md). A failed save also left a query running whose number nobody was told, and dropped a
  `Started` event.
- **Fix.** The same. The cursor is saved before the subscriber hears of the query, and restored if that fails. An event stays on offer until its writes have
  succeeded.
- **Test.** The first three in `python/tests/test_mishaps.py`.
- **Cost.** None.
