# `Cancelled=Y` was signed beside an `action` column, or under `--columns action=`

An independent model tester of the clients found it. The manual gives that flag for a harmless `Status`.

**Cause.** Either of them turned off the check of every other column, and not just of those that hold codes.

**Fix.** A column of marks is always checked, in Python too. The flag is the only way past a heading such as `last_amended` above times, so under it only a plain yes is refused.

**Test.** `publish::misread::a_column_of_cancels_is_checked_whatever_is_said_of_another` and `test_a_column_of_cancels_is_checked_beside_one_of_actions`.

**Cost.** A file with `action` and such a column of other values needs the flag, as one without `action` did.

**After review.** A second independent model tester found no flags that would publish two harmless columns of `Y`, and that `t` and `1.0` were not taken for a yes. `--actions` now covers every mark under that flag. The first test has both.
