# Python's `latest()` knew only the relays of `feed.toml`

- **Found by** an independent tester of the clients, a model.
- **How it showed.** Once the operator had replaced those it waited for ever, while the iteration went on.
- **Cause.** As [with keys](latest-trusts-retired-key.md).
- **Fix.** `Knowledge` holds the signed list too.
- **Test.** `test_latest_follows_the_operators_list_of_relays` in `python/tests/test_mishaps.py`.
- **What did not work.** The first fix passed only the serial.
- **Cost.** None.
