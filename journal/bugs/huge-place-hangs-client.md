# A place past 2^48 made a client spin

- **Found by** an independent model tester of the clients and connectors.
- **How it showed.** A cursor with a time in `next_epoch` used a whole core and said nothing. `--after` took a time too.
- **Cause.** No range was checked, and `last_by` walked step by step up to that number.
- **Fix.** Both are refused, and `last_by` stops at the highest epoch.
- **Test.** `a_time_in_the_place_of_an_epoch_is_refused` in client/tests/cursor_file.rs.
- **Cost.** None.
