# Python signed the last of two columns with one name

An independent model tester of publishing found it. A join's row from SQLAlchemy gave the order's price in the place of the fill's. The tester's leads showed two more ways to take the wrong column: a plain cursor of `SELECT symbol, qty, price`, and a byte-order mark before `action` in a `csv.DictReader`.

**Cause.** Names came from `_asdict()`, which had merged them. A cursor's `description` was not read, and the mark was part of a name.

**Fix.** Names come from `_fields` where a row has them. A cursor is read by name if a known name is out of its place. The mark is dropped.

**Test.** `test_misread.py` has a test for each.

**Cost.** None.
