# `close` in one thread dropped the rows of a `send` in another

- **Found by** an independent model tester of the last fixes.
- **How it showed.** In 3 of 40 runs a worker's `send` returned, the main thread's `close` raised nothing, and the rows were never published. 0.2.0 does it too.
- **Cause.** Rows could be queued between the last flush and the stop.
- **Fix.** `close` first refuses further rows, under the lock that queues them.
- **Test.** `test_a_send_between_the_last_flush_and_the_close_is_refused`.
- **Cost.** None.
