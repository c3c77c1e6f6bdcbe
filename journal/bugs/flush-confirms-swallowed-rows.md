# `flush` returned for rows that never became trades

An independent model tester of publishing found it. An engine that resumed with only new rows had 900 of them skipped, with nine flushes returning.

**Cause.** Skipped rows were compared only at the last.

**Fix.** The exchange keeps a checksum after rows 1, 2, 4, 8…, so other rows fail at the first, and a later difference by the next power of two. `flush` fails once they have. This is partial: a flush between a changed row and the next comparison still returns. Nothing wrong is signed, no acknowledgement is given, and `close` fails.

**Why the rest stays.** At such a flush, a correct replay and a changed one differ only in rows that nothing can be compared with. So both return, or both fail.

- Failing was built, in one line. It passed the expected failure, and failed the correct replay in the first test. An engine that flushes as 0.2.0 allows could then never restart after a crash, except by `skip_published()`, which compares no row at all.
- Telling them apart at any row takes some bits for each row, since any one may be the changed one. Four bytes are 138 GB a day at the full rate, in every snapshot or in a file beside the publisher, which a restart on another machine lacks.
- The history has the trades, but not their streams. Only the last 2,048 acknowledgements tie rows to it, which is minutes of an engine's day.

**Test.** `test_publisher.py::test_flush_does_not_confirm_other_rows_than_the_published_ones`. The test after it shows the rest, and is expected to fail.

**Cost.** Four bytes for each doubling of a stream.
