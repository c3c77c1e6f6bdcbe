# A second `close` returned for rows that were not acknowledged

An independent model tester of the clients read it in the code. After a `close` that failed or was interrupted, Python's next one returned as if all were well.

**Cause.** Closing a closed publisher did nothing.

**Fix.** It raises `PublishError` unless the stream had ended with every row acknowledged.

**Test.** The ends of `test_flush_does_not_confirm_other_rows_than_the_published_ones` and `test_a_block_that_an_error_ends_says_that_rows_may_be_missing`.

**Cost.** None.
