# A quote after a backslash was moved within a ref

An independent model tester of publishing gave the lead. The ref `"12\" bar"` was read as `12\ bar"`.

**Cause.** The CSV parser goes on after a closing quote.

**Fix.** Such a field is refused.

**Test.** `publish::misread::a_quote_that_a_backslash_escapes_is_not_moved`.

**Cost.** None.
