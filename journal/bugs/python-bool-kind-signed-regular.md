# Python signed an odd lot as regular if its mark was a boolean

An independent model tester of publishing found it. `True` fell under `*`, although `kinds` listed `"True"`.

**Cause.** A boolean is an integer, so it was read as `1`.

**Fix.** A boolean is refused as a kind or a ref.

**Not chosen.** Reading it as `True` would silently change the kinds of a program that lists `"1"`.

**Test.** `test_a_boolean_is_no_kind_and_no_ref`.

**Cost.** Such a column needs `astype`.
