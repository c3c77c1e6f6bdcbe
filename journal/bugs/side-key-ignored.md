# A dict's `Side` was dropped

An independent model tester of publishing found it. The trade was signed with no side, and nothing was said.

**Cause.** Keys were matched exactly, and only a frame's other columns were reported.

**Fix.** Names match in any case, as in a file's header, and an exact one wins. Other keys get a warning.

**Test.** `test_publisher.py::test_rows_that_have_names_are_read_by_them`.

**Cost.** A stream whose `Side` or `Ref` was ignored resumes only without that key.
