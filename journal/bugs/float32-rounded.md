# Exact float32 values were rounded

An independent model tester of publishing found it. 110.5078125 was signed as 110.50781.

**Cause.** A narrow float was read by its shortest digits.

**Fix.** Reading it exactly would sign 9101.099609375 for 9101.1. So it is refused where both readings fit and differ, and the error names the conversion for each.

**Test.** `test_publisher.py::test_a_narrow_float_with_two_readings_is_refused`.

**Cost.** Many float32 prices above 8,192 need `astype(str)`.

**Wrapped columns.** A model tester who followed the manual signed 65432.1 as 65432.1015625 from a category, whose own type hid the width, and a sparse column crashed. The width is now that of the values held. The same test has both.
`itertuples()` gives plain floats, and 110.5078125 is an honest one, so that stays open: `test_nor_is_it_signed_with_other_digits_by_itertuples` is expected to fail. The manual now advises `to_records()`, which keeps the width.
