# Exact float32 values were rounded

An independent model tester of publishing found it. 110.5078125 was signed as 110.50781.

**Cause.** A narrow float was read by its shortest digits.

**Fix.** Reading it exactly would sign 9101.099609375 for 9101.1. So it is refused where both readings fit and differ, and the error names the conversion for each.

**Test.** `test_publisher.py::test_a_narrow_float_with_two_readings_is_refused`.

**Cost.** Many float32 prices above 8,192 need `astype(str)`.
