# A `send` that raised `KeyboardInterrupt` had queued its rows

- **Found by** an independent model tester of the last fixes.
- **How it showed.** Ctrl-C came during the `send` of 600,000 rows of floats. The program sent them again, and 1,200,000 trades were signed.
- **Cause.** Nothing in the reading of such a frame runs a signal's handler, so it ran once the call had returned.
- **Fix.** Handlers run just before the rows are queued. A signal that comes during the queueing still finds them sent, so the publisher then refuses further sends, and can still be flushed and closed.
- **Test.** `test_a_send_that_ctrl_c_has_interrupted_cannot_be_doubled_by_a_retry`.
- **After review.** Another model tester found that a handler which closed the publisher there made `send` drop its rows and return. It now looks for a failure as it queues them: `test_a_send_fails_if_a_handler_closes_its_publisher`.
- **Left.** Python can run a handler in the caller, just after `send` has returned, as in 3 of about 810 interrupted calls of `send(*args)`. No library can see that, and resuming the stream is safe.
- **Cost.** After such a late interrupt, a program must resume its stream.
