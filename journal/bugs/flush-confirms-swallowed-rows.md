# `flush` returned for rows that never became trades

An independent model tester of publishing found it. An engine that resumed with only new rows had 900 of them skipped, with nine flushes returning.

**Cause.** Skipped rows were compared only at the last.

**Fix.** The exchange keeps a checksum after rows 1, 2, 4, 8…, so other rows fail at the first. Python also notes each row's length and CRC-32 beside `publisher.toml`, so `send` refuses any changed row at once. The notes count only if together they give the exchange's own CRC of the stream. So lost, torn or outdated ones need no lock or sync, and cannot refuse a correct replay.

**Left.** Without notes, as on another machine, a flush between a changed row and the next comparison still returns. Nothing wrong is signed, no acknowledgement is given, and `close` fails. A correct replay and a changed one then differ only in rows that nothing can be compared with, so both return or both fail.

- Failing was built, in one line. It passed the expected failure, and failed the correct replay in the first test. An engine that flushes as 0.2.0 allows could then never restart after a crash, except by `skip_published()`, which compares no row at all.
- No short record at the exchange can do it. Whatever tells the right next row from a wrong one, after any prefix, can recover a stream of two kinds of row one row at a time. So it has at least a bit for each row, in every snapshot.
- The history has the trades, but not their streams. Only the last 2,048 acknowledgements tie rows to it, which is minutes of an engine's day.

**Test.** `test_publisher.py::test_flush_does_not_confirm_other_rows_than_the_published_ones`, and `row_notes::tests`. The Python test after it passes with notes, and is expected to fail without.

**Cost.** Four bytes at the exchange for each doubling of a stream. Five bytes a row at the publisher, and at most 800 MB. In one run each on ext4, Python sent 150,000 single rows a second against 215,000, and 510,000 in thousands against 625,000.

**Measured again**, with all later fixes, after a tester found the changelog's 30% too low. These are medians of seven alternating runs of `send` on a busy machine, in rows a second. The sending thread's CPU time gave the same shares within two points.

| Each `send` has | 0.2.0 | Now | Fewer |
|---|---|---|---|
| One tuple | 268,000 | 167,000 | 38% |
| 1,000 tuples | 612,000 | 467,000 | 24% |
| 1,000 dicts | 399,000 | 273,000 | 31% |
| A frame of 100,000 rows | 834,000 | 743,000 | 11% |
| The same with two ignored columns of text | 911,000 | 597,000 | 34% |
| A frame of 3 rows | 10,200 | 7,200 | 29% |
| The same after a frame of 5,000 symbols | 28,600 | 9,700 | 66% |

The last line counts that frame's rows too. It pays about 0.4 ms a frame to copy each symbol's sum, so that a refused frame leaves the sums as they were.
