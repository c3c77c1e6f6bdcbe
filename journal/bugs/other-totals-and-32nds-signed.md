# `Sub-total` was signed, and `110'165` as 110,165

An independent model tester of the connectors found both.

**Cause.** A label was known only as words between spaces. An apostrophe always grouped thousands, as in Switzerland, although bond prices use it for 32nds.

**Fix.** Joined and hyphenated labels count, as do Excel's German ones and pandas' `All`. Splitting every label at `-` and `.` would have suspected tickers such as `SUM-USD`. A price that can be in 32nds or 64ths, signed or not, is refused, unless another number or `--decimal` shows that apostrophes group digits.

**Test.** `a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not` and `a_price_that_may_be_in_32nds_is_not_read_as_thousands_without_evidence`.

**Cost.** A Swiss file of only such prices needs `--decimal`.

**Not changed.** A tester noted that `110'165.5` is read as 110,165.5. That is how a Swiss file writes it, and a price in 32nds has either three digits or a point: `110'165` and `110'16.5` are both refused.
