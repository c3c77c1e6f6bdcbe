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

**Fourth fix.** The exception for five decimals signed a widened 99.50391 as 99.50390625, which put availability before safety. It is deleted, so a plain float is now refused wherever the same `float32` would be.
`test_a_widened_float32_of_five_decimals_is_never_taken_for_256ths` was the expected failure. `test_a_price_in_fractions_passes_as_a_float_unless_it_has_two_readings` replaces the test of 256ths, and has the honest cases.

The cost is that a program of 0.4.0 which sends prices in 128ths or 256ths as floats, or in 64ths above 128, gets a `ValueError` with nothing signed, and must add `astype(str)`. The manual of 0.4.0 advised `astype("float64")` alone,
so that line of `test_a_narrow_float_with_two_readings_is_refused` now expects the refusal, and then sends text. A lower limit on digits was considered, and would only move the wrong price from 99.50391 to 110.50391.

**What is left.** Both readings of each of these are the same float, and each has an expected failure.

- 999999.125 with no company is refused.
- A widened 999999.1 is signed as 999999.125 if its symbol has had a float such as 999999.123, which takes two sources for one symbol. Without that evidence, a large frame is refused whenever one long number equals a `float32` by chance.

Dropping that exception would close the second case, and would refuse ordinary numbers. Of a million random floats each, it would refuse 784 prices of four decimals from 20,000 to 60,000, 20,010 of two decimals from 1.05 to 2 million, and 24,882 whole quantities of nine digits.
One such row refuses its whole `send`, so nearly every frame of a few thousand would fail. None of two decimals below a million was refused.

**Fifth fix.** The exception is dropped at that cost, and nothing is remembered of other floats: see [refusing-unread-columns](../refusing-unread-columns.md). A column of such numbers needs `astype(str)`.
