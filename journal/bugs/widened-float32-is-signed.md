# Python signed 9101.1 as 9101.099609375

An independent model tester of known issues showed it. `to_dict("records")` had widened a `float32` column.

**Cause.** Only a value's type showed that it was narrow.

**Fix.** A float is refused if it equals a `float32` that shows at least four digits fewer. Arrow's `float32` scalars get the same check.

**Not chosen.** Refusing every float that differs from its `float32`'s shortest form would refuse bond prices such as 110.5078125.

**Test.** `test_a_widened_float32_is_refused_and_a_price_in_256ths_is_not`.

**Cost.** Such a number must be given as text if it is meant. A widened number with a shorter tail still passes, such as 999999.125 for 999999.1, because the same float is a true price in eighths.

**Second fix.** Such a float has two readings however short its tail is, so the threshold and the exception for bonds are gone. `test_a_widened_float32_is_refused_and_a_decimal_in_256ths_is_not` now has 999999.1, which was an expected failure.
The cost is that true prices in fine fractions, and some floats of eight digits or more, must be given as text, integers or `Decimal`s.
