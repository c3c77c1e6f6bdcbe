# On a far path, a query that was added later waited up to 70 s to start

- **Found by** the simulator's storms among honest relays, on 6 of 700 seeds.
- **How it showed.** The other queries were fresh, and the new one was stale with nothing asked for it.
- **Cause.** A loose bound does not show the present, so a new query needs a nonce. But slow answers make a subscriber ask ever more seldom, and the new query waited out that pause.
- **Fix.** While a query waits to start and no nonce is unanswered, one is sent at once.
- **Test.** `a_query_that_is_added_on_a_far_path_starts_at_once` in sim/tests/subscriber/progress.rs. With round trips of 600 ms, four queries waited 8 s, 16 s and twice over 5 s before the fix.
- **Cost.** One nonce for each such start.
