# Python's `flush()` did not return while another thread sent

An independent model tester of publishing found it. It waited for 20 s, until the other thread stopped.

**Cause.** It waited until no row at all was unacknowledged.

**Fix.** It waits for the last row that was queued before the call.

**Test.** `test_flush_returns_while_another_thread_sends`.

**Cost.** None.
