# A cancelled row was signed because its column was ignored

The manual admitted it. An independent model tester of publishing added that `--actions` with no action column checked nothing.

**Cause.** Only a column named `action` was read for cancels.

**Fix.** `--actions` without its column is refused, in Python too. So is a row with an ignored field that is just a word such as `Cancelled`.

**Not chosen.** Refusing every column that is not named would stop nearly every real file, and a flag that is always given checks nothing.

**Test.** `publish::misread::a_cancelled_row_is_not_signed_because_its_column_was_not_named`.

**Cost.** A file in which such a word belongs to a trade needs flags. A venue's own code, or a total with an unknown label, is still signed: the same bytes are a trade at another venue. `publish::known_issues` shows that.
