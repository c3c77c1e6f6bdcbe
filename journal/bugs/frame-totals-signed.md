# Python signed a frame's total that was labelled in another column

An independent model tester of the connectors found it. `Grand Total` in an ignored column, or `Total` in the index, did not stop the row, although the same table was refused as a file.

**Cause.** Only the five parts of a trade reached the check.

**Fix.** The frame's other text columns and its index go with each row.

**Test.** `test_nothing_of_a_table_is_shifted_or_dropped_unseen`.

**Cost.** Those columns are read.
