# Subscribing again left an old place that a later run went back to

- **Found by** an independent tester of the clients, a model.
- **How it showed.** One run ended with epoch 39, and the next began with 10.
- **Cause.** Python put off the removal from the cursor, so the query was stored twice, and the older entry came first.
- **Fix.** The removal is at once, and a result in hand can still move the ended entry. Ended entries come first, which also mends cursors that hold a query
  twice.
- **Test.** `test_subscribing_again_leaves_no_old_place` in `python/tests/test_mishaps.py`, and `a_query_that_is_stored_twice_resumes_from_its_last_run` in
  `crates/client/tests/cursor_file.rs`.
- **Cost.** None.
