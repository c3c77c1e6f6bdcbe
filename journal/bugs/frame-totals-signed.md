# Python signed a frame's total that was labelled in another column

An independent model tester of the connectors found it. `Grand Total` in an ignored column, or `Total` in the index, did not stop the row, although the same table was refused as a file.

**Cause.** Only the five parts of a trade reached the check.

**Fix.** The frame's other text columns and its index go with each row. A tester of that fix found that Arrow's strings were left out, and that a kind of fill called `Total` was suspected anew in each chunk. Labels that trades have had now last as long as the publisher.

**Test.** `test_nothing_of_a_table_is_shifted_or_dropped_unseen` and `test_a_label_that_trades_have_had_is_no_total_in_a_later_frame`. Arrow's strings were tried only by the tester's script, since the tests do not install pyarrow.

**Cost.** Those columns are read.
