# `sys.exit(0)` dropped the queued rows

An independent model tester of publishing found it. A script exited with 0 and no message, and none of its rows was a trade.

**Cause.** Any exception abandoned the stream.

**Fix.** A successful `SystemExit`, or `GeneratorExit`, closes as usual. Other errors still end the block at once, but warn if rows were on their way.

**Test.** `test_publisher.py::test_a_block_that_is_left_without_an_error_loses_nothing`, and the test after it.

**Cost.** None.

**After review.** A forked child's `sys.exit(0)` then tried to close its parent's stream, and failed. It leaves it alone (`test_a_forked_child_may_exit_within_its_parent_s_block`).
