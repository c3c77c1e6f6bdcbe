# `--resume` dropped a new file with exactly an earlier one's rows

An independent model tester of publishing found it. It exited with 0 and published nothing.

**Cause.** Equal rows counted as proof of the same file, however few they were.

**Fix.** When a file of under 64 rows is finished, a list beside `publisher.toml` notes its inode and its time of change. A copy or a new export is then refused with both ways on. So is a short file with ignored columns whose trades 0.2.0 has published, since that version's name leaves them out.

**Undone.** The first fix put the inode and the time into the stream's name. An independent model tester of it let two runs of two exports overlap: neither took over, and both published (`two_exports_of_a_short_file_are_one_stream`).

**Test.** `publish::resuming::a_short_file_with_exactly_an_earlier_one_s_rows_is_not_taken_for_it`.

**Left.** Without that list, as in a read-only folder, equal files are one. And 64 equal rows, ignored columns included, still count as the same file. A job that fetches its file again and resumes gives the very same bytes and attributes as one with a new file, and 0.2.0 promises it exit 0. Two real days do not agree in so many rows, while such jobs are common. `a_long_new_file_with_exactly_an_earlier_one_s_rows_is_not_taken_for_it` is expected to fail.

**Cost.** Such a job exits with 2 if its file is short and was already published, unless it gives `--stream`.
