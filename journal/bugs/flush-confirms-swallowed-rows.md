# `flush` returned for rows that never became trades

An independent model tester of publishing found it. An engine that resumed with only new rows had 900 of them skipped, with nine flushes returning.

**Cause.** Skipped rows were compared only at the last.

**Fix.** The exchange keeps a checksum after rows 1, 2, 4, 8…, so other rows fail at the first, and a later difference by the next power of two. `flush` fails once they have. This is partial: a flush between a changed row and the next comparison still returns. Failing every such flush would break a correct replay, and an exact answer needs replicated state for every row.

**Test.** `test_publisher.py::test_flush_does_not_confirm_other_rows_than_the_published_ones`. The test after it shows the rest, and is expected to fail.

**Cost.** Four bytes for each doubling of a stream.
