# Trades at the top of a file were dropped

An independent model tester of publishing found it. Rows above the header, or a first row with a stray quote, were taken for a title.

**Cause.** Only rows of the header's width were suspected, and an open quote left a line with no fields.

**Fix.** Any line above the header that has numbers for price and quantity is refused, with or without its quotes. `--no-header` skips only blank lines.

**Test.** `trade_file::tests::no_trade_is_taken_for_a_title_or_a_heading`.

**Cost.** A title with numbers in just those columns must be removed.

**After review.** Dropping all quotes made a trade of the title `Opening balance,"12,500.00"`. They are dropped only from a line whose quote stays open.
