# A turnover near its symbol's last price was read as a trade

- **Found by** an independent model tester of the fixes to `publish`, with `--dry-run`.
- **How it showed.** Three trades of about 65,000 with quantities that add up to 1.2, and then the row `BTC,78110,1.2`, gave four trades.
- **Cause.** The excuse for a row near its symbol's last price had replaced the rule that no trade has the sum of three rows by chance.
- **Fix.** Both rules hold.
- **Test.** `a_total_with_an_unknown_label_is_known_by_its_numbers` in `crates/cli/tests/commands/publish/misread.rs`, which failed without the fix.

**A further cost.** An independent model tester of clients showed that a spread, whose prices lie around zero, can sum three rows by chance at its last price. It is refused with the advice to give `--no-totals`. A total under that label has the same bytes, so the refusal stays, and `so_is_a_later_trade_of_a_spread` is expected to fail.
