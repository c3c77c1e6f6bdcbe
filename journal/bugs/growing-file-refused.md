# A growing file published nothing, if it was packed or ended inside a quote

An independent model tester of the connectors found it. Under `--stream` both exited with 2, and not with 3.

**Cause.** Only a missing line end counted as a sign of more to come.

**Fix.** A quoted field of several lines is held back as a last line is, unless it holds what look like rows.

**Undone.** An unfinished packing was held back likewise. An independent model tester of that fix gave it a `.gz` whose tail was still zeros, as a download leaves it. Zeros unpack as copies of earlier text, and 148,000 invented trades were signed. Only the checksum at the end shows that, so such a file is refused again, and the manual says so.

**Test.** `a_growing_file_s_rows_count_although_its_last_quote_is_still_open` and `a_packed_file_gives_no_row_until_it_is_ended`.

**Cost.** None.
