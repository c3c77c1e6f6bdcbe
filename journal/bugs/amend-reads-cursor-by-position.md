# Python's `amend` swapped a cursor's price and quantity

An independent model tester of the clients found it. A query with the columns `old_price`, `old_qty`, `qty` and `price` signed a correction with the last two swapped.

**Cause.** A cursor's names were used only if one of them was `was_price`, because a table of trades calls the old values `price` and `qty`.

**Fix.** That exception is gone. As for trades, a cursor is read by its names whenever a known name stands in another place, and is refused if a column is then missing.

**Test.** `test_a_cursor_s_columns_are_not_swapped` in `test_amend.py`.

**Cost.** A query of a table of trades must name its columns `was_price` and `was_qty`.
