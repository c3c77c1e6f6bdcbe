# One failed write ruined a recording while results went on

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Python gave 40 results, and `verify` proved 10.
- **Cause.** The bytes were taken from the client, and dropped when the write failed.
- **Fix.** `RecordFile` keeps what it has not written, and goes on from there.
- **Test.** `test_a_recording_goes_on_where_a_write_failed` in `python/tests/test_mishaps.py`.
- **Cost.** None.
