# A turnover near its symbol's last price was read as a trade

- **Found by** an independent model tester of the fixes to `publish`, with `--dry-run`.
- **How it showed.** Three trades of about 65,000 with quantities that add up to 1.2, and then the row `BTC,78110,1.2`, gave four trades.
- **Cause.** The excuse for a row near its symbol's last price had replaced the rule that no trade has the sum of three rows by chance.
- **Fix.** Both rules hold.
- **Test.** `a_total_with_an_unknown_label_is_known_by_its_numbers` in `crates/cli/tests/commands/publish/misread.rs`, which failed without the fix.
