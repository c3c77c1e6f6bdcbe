# A resumed recording lacked its first results

- **Found by** an independent model tester of clients.
- **How it showed.** A recording was cut back into its first window, as by a power cut. `watch --after` refilled nothing, and `verify` proved 3 of 43 results.
- **Cause.** The refill began after a query's last recorded result, and there was none.
- **Fix.** It begins at the query's recorded start, which is now synced before any result is acted on.
- **Test.** `nor_if_it_has_lost_even_a_querys_first_result`. The sync itself has no test.
- **What failed.** The test's first form counted a `rewritten` event as a result.
- **Cost.** One sync for each query that starts.
