# A restart of `watch` deleted another `watch`'s results

- **Found by** an independent model tester of the clients.
- **How it showed.** 60 rows with `symbol AS ticker` were removed from a shared file.
- **Cause.** A line counted as torn unless its last field was a number or had a built-in name.
- **Fix.** Only a built-in number that is not one makes a line torn. Where another `watch` has gone on in a torn line, only the torn start is removed.
- **Test.** `another_watchs_results_stay_whatever_they_follow` in cli/src/commands/watch/tail.rs.
- **Cost.** None.
