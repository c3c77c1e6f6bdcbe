# A cursor's sync for each result left live queries behind

- **Found by** an independent model tester of the fix for [a power cut's repeats](power-cut-repeats-a-burst.md).
- **How it showed.** On a busy disk, 100 live queries on a terminal fell 2.5 s behind in 10 s.
- **Cause.** They needed 1,000 syncs a second.
- **Fix.** A sync also stores, as in hand, the next result of every query that is due by then in the same history. Those results need no sync of their own. A query's next result still does, and a rewrite of a result that was in hand is still told.
- **Test.** `but_queries_share_a_sync_until_one_of_them_has_another_result` in cli/tests/commands/outputs.rs, and `a_result_that_shares_another_querys_sync_is_in_hand_on_the_disk_and_only_if_it_is_due`.
- **Measured,** once each, with 100 queries and each `fdatasync` replaced by a sleep. After 10 s, a sleep of 2 ms left them 6.3 s behind before the fix and 0.02 s after it, and one of 8 ms 8.8 s and 0.06 s. With a stop of 3 s as well, it was 11 to 12 s, and under 0.1 s.
- **Cost.** A power cut can repeat one result of each query, where it was one in all. After a crash, a query can get `rewritten` for a result that was due and that it never had. A Rust program that never calls `hand_out` still syncs for each result.
