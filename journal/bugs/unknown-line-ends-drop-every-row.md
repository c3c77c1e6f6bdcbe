# A file with unknown line ends published nothing, with exit 0

An independent model tester of publishing found it. A file with NEL for its line ends was read as one header. Under `--no-header` it would have given one trade.

**Cause.** Any number of columns could be ignored.

**Fix.** A first line is refused if it goes on with a row after another system's line end. So is a header that has a number and no row below it, which covers line ends that no list has.

**Test.** `publish::misread::rows_behind_unknown_line_ends_are_not_taken_for_columns`.

**Cost.** An empty file is refused if one of its headings is a number.
