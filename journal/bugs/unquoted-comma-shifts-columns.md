# An unquoted comma shifted the columns

An independent model tester of publishing found it. `COPPER,9101,50,2,` was signed as 50 lots at 9101.

**Cause.** Rows could be wider than the header if the surplus was blank or nameless.

**Fix.** Such a row is refused if joining neighbouring fields into numbers gives another trade. One row that cannot be read so settles the file. `--decimal point` does not settle `9,101.50`, where it would only confirm the shift.

**Test.** `trade_file::tests::unquoted_commas_in_numbers_are_told_from_commas_that_end_rows`.

**Cost.** A file of whole numbers whose rows alone end in a comma may need one in its header too.

**After review.** One remark under a nameless heading turned the check off for the whole file. A row now speaks for the rest only if it is wider than the header.
