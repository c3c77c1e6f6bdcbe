# Python signed 9101.1 as 9101.099609375

An independent model tester of known issues showed it. `to_dict("records")` had widened a `float32` column.

**Cause.** Only a value's type showed that it was narrow.

**Fix.** A float is refused if it equals a `float32` that shows at least four digits fewer. Arrow's `float32` scalars get the same check.

**Not chosen.** Refusing every float that differs from its `float32`'s shortest form would refuse bond prices such as 110.5078125.

**Test.** `test_a_widened_float32_is_refused_and_a_price_in_256ths_is_not`.

**Cost.** Such a number must be given as text if it is meant. A widened number with a shorter tail still passes, such as 999999.125 for 999999.1, because the same float is a true price in eighths.

**Second fix.** Such a float has two readings however short its tail is, so the threshold and the exception for bonds are gone. `test_a_widened_float32_is_refused_and_a_decimal_in_256ths_is_not` now has 999999.1, which was an expected failure.
The cost is that true prices in fine fractions, and some floats of eight digits or more, must be given as text, integers or `Decimal`s.

**Third fix.** That cost stopped honest programs of 0.4.0, as an independent model tester found: bond prices in 256ths, and any large frame in which one long number equals a `float32` by chance. Each column is now judged as a whole (`python/src/floats.rs`).
A float passes if its symbol has had one in that column with as many decimals that no `float32` equals. The decimals keep `pandas.concat` of a narrow and a wide frame refused, which "any such float" would sign.
Every price in 256ths equals a `float32`, so its column proves nothing. It passes because its `float32` shows five decimals or more, and no decimal of six digits widens to such a number.
`test_a_price_in_256ths_is_signed_as_it_is` and `test_a_float_that_equals_a_float32_by_chance_is_known_by_its_column` fail without this. Two tests of 0.4.0 that the second fix had changed have their old bodies again.
At first any symbol's float was evidence. An independent model tester of the fix sent one price of 0.00001234, and then signed widened prices of another coin (`test_another_symbol_s_long_floats_excuse_no_widened_one`).

**What is left.** Both readings of each of these are the same float, and each has an expected failure.

- 999999.125 with no company is refused.
- A `float32` of seven digits and five decimals, such as 99.50391, is signed as 99.50390625 once the caller has widened it, as 0.4.0 did. Nearly all its neighbours have over nine decimals and refuse the whole `send`. Refusing it would refuse every bond desk that sends floats.
