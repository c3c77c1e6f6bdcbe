# In Python's `subscribe`, an outage looked like no change

- **Found by** an independent model tester of the known issues.
- **How it showed.** An `ON CHANGE` loop got nothing for 15 s after a change.
- **Cause.** `stale` was only logged.
- **Fix.** After 10 s of staleness such a loop raises `SubscriptionStale`, once. Yielding the last result again would repeat it, and yielding the event would break every loop at the first hiccup.
- **Test.** `test_an_outage_does_not_pass_for_no_change` in python/tests/test_mishaps.py.
- **Cost.** A program that does not catch it now ends in a long outage.

An independent model tester of that fix found that a long step raised it with nothing overdue, since such a query stays stale until its next fresh result. It now needs 10 s of waiting and a proof that is 10 s late. `test_a_late_result_of_a_long_step_is_no_outage` shows that.
