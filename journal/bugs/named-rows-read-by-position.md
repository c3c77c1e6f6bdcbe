# Named rows were read by position

An independent model tester of publishing found it. Rows from `iterrows()`, SQLite or NumPy with `qty` before `price` were signed with the two swapped.

**Cause.** Names were taken only from a mapping or a named tuple.

**Fix.** Any row with `keys()` or `dtype.names` is read by name. One whose names lack `price` or `qty` is refused, since `symbol, size, px` would be swapped too. Positional labels (`0, 1, 2`, `f0`) are no names.

**Test.** `test_publisher.py::test_rows_that_have_names_are_read_by_them`.

**Cost.** A program that sent such rows under other names must rename them, or send tuples.

**After review.** `csv.DictReader`'s surplus fields shifted a price unseen, a `ref` in a frame's index was dropped, and SQLite gave `Price` for `price`. The first is refused and the others are read (`test_nothing_of_a_table_is_shifted_or_dropped_unseen`).
