# Python's `latest()` accepted a retired key

- **Found by** an independent tester of the clients, a model.
- **How it showed.** It gave a thief's price as fresh, which the iteration refused.
- **Cause.** Its second client was opened from `feed.toml` alone.
- **Fix.** The two pass each other their `Knowledge` before and after each call.
- **Test.** `test_a_key_that_was_seen_retired_stays_so_in_every_call_and_in_the_cursor` in `python/tests/test_mishaps.py`.
- **Cost.** None.
