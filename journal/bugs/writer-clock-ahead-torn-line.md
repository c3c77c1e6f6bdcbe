# A file stamped in the future skipped the wait

An independent model tester of publishing found it. A file on a share whose clock was ahead had its cut line signed.

**Cause.** The wait was counted from the file's time of change.

**Fix.** The second is measured here. See [writer-pauses-mid-line](writer-pauses-mid-line.md).

**Test.** `publish::whole_lines::a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file`.

**Cost.** Old files wait too.
