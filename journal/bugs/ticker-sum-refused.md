# The ticker `SUM` was refused

An independent model tester of publishing found it. Trades of 100, 100 and 200 shares could not be published by any flag.

**Cause.** The rule for totals ignored the side, and that the symbol had traded.

**Fix.** See [totals-row-signed](totals-row-signed.md).

**Test.** `trade_file::tests::a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not`.

**Cost.** None.
