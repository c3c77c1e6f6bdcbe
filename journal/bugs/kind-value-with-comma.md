# `--kinds` could not name a value that has a comma

An independent model tester of publishing found it. The condition `12,37` could be given no kind, and `odd=F|I` left the value `F|I` regular.

**Cause.** The flags had no quoting.

**Fix.** A value in `--kinds`, `--columns`, `--sides` and `--actions` may be in double quotes. `*` does not stand for a value whose parts between `|` are all listed.

**Test.** `publish::misread::a_flag_can_name_a_value_that_has_its_separators`.

**Cost.** Such a value must now be listed.
