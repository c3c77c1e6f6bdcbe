# Totals rows were signed

An independent model tester of publishing found it. With `--symbol`, in a report with subtotals, or below one trade, a total became a trade.

**Cause.** Only the symbol was looked at, for four exact words, and only against the sum of all rows.

**Fix.** A row with no side is refused if any field is labelled like a total, no trade had that label, and it sums all rows or the last symbol's. `Subtotal`, `Grand Total` and `TIN Total` need no sum. No rule is exact, so `--no-totals` overrides it.

**Test.** `trade_file::tests::a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not`.

**Cost.** A look at each row's text fields.

**After review.** A second model tester found that my first rule signed `Grand Total` if it had a side, and a `Total` that stood on top or netted buys and sells, and refused a company called `Total SA`. Now a label that no ticker has is refused whatever its side and sum, and one trade is summed only at its own price. Python's frames get the same rule (`test_nothing_of_a_table_is_shifted_or_dropped_unseen`). A symbol spelt `Total` needs `--no-totals`.

**A footer.** A third tester signed `COPPER Total` below a blotter whose last trade was in tin, since a label was compared only with the last symbol. It is now compared with the first 4,096, and a row may also sum all the rows of its symbol. The same test has both.
 That tester also signed `TOTAL` at the end of a frame that was sent in pieces. A row may now sum all of a publisher's frames (`test_a_total_sums_the_earlier_pieces_of_its_frame_too`).

A tester of honest files met the cost: a buyer called `Total Gas & Power` that repeats its symbol's one earlier lot is refused, as is `Total SA` below `SA`. Each has the very fields of a footer, so the refusal stays, and `--no-totals` lifts it.
Narrowing the rule for them was weighed and dropped: once a footer's first row passes, its label counts as a trade's, and the whole footer is signed. `known_issue_trades_with_a_total_s_label_and_size_are_read` has the three files.

**Rounding.** A tester signed `TOTAL,2,6.12` below sizes of 2.123 and 4.001, since the sum had to be exact. It may now be off by half of its own last decimal and half of each row's, and by 2% at most. Whole numbers must still match exactly.
The first test has it. A `TOTAL` that is a net or an average still passes where trades have no sides, since `TOTAL` is also a ticker: `known_issue_a_total_in_capitals_that_is_no_sum_is_refused`.

**A frame without sides.** A tester of honest files had the ticker `SUM` refused at the head of such a frame, because an earlier frame's trades all had sides. A missing side now counts only in a frame that has that column
(`test_a_missing_side_marks_a_total_only_in_a_frame_that_has_sides`).
