# A cursor forgot a key that was seen between results

- **Found by** an independent tester of the clients, a model.
- **How it showed.** A subscriber of 30 s bars saw key 2, was closed, and accepted key 1 after its restart.
- **Cause.** Only a result saved the lowest serial.
- **Fix.** `watch` and Python call `CursorFile::keep_up` each time that the client wakes. JavaScript and `place()` were right already.
- **Test.** `a_new_key_is_saved_although_no_result_shows_it` in `crates/cli/tests/commands/outputs.rs`, and the test of keys in `python/tests/test_mishaps.py`.
- **Cost.** None.
