# A growing `.gz` file published nothing

An independent model tester of the connectors found it. Under `--stream` it exited with 2, as did a file that ended inside a quoted field of two lines.

**Cause.** Only a missing line end counted as a sign of more to come.

**Fix.** Where a last line would be held back, so is an unfinished packing or such a field, and the exit code is 3.

**Test.** `a_growing_file_s_rows_count_although_its_packing_or_its_last_quote_is_still_open`.

**Cost.** Those rows are published before the packing's own checksum exists, as a pipe's always were.
