# A growing file on standard input had its last line signed

An independent model tester of publishing found it. `publish - < file` signed 25 for 2500.

**Cause.** A regular file on standard input counted as finished, with no check at all.

**Fix.** It gets the same check as a path, and the line is otherwise held back. See [writer-pauses-mid-line](writer-pauses-mid-line.md).

**Test.** `publish::whole_lines::a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file`.

**Cost.** It is read once before it is published.
