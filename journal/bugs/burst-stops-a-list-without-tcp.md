# Open: where TCP is blocked, one burst stops a list of trades

- **Found by** an independent model tester of the fixes of relays. Release 0.4.0 has it too.
- **How it showed.** After 8,000 trades in one epoch, a `SELECT *` had no result for 60 s on a fast link. It was marked stale, and another query ran on.
- **Cause.** A train holds about 50 kB, and no update is shorter than an epoch.
- **Fix.** None. An update that spans several trains would change the protocol.
- **Test.** `a_burst_stops_no_list_of_trades_where_no_connection_passes` in sim/tests/subscriber/known_issues.rs, which is expected to fail.
