# `--encoding` garbled a file that had the mark of UTF-8

An independent model tester of publishing found it. `CAFÉ` was signed as `CAFÃ‰`.

**Cause.** The decoder's option to pass UTF-8 through also kept its mark from overruling the named encoding.

**Fix.** That option is set only when no encoding is named.

**Test.** `publish::misread::the_mark_of_utf_8_overrules_a_named_encoding`.

**Cost.** None.
