# An aligned board with a filter ended although the relay held its window

- **Found by** the project's own list of known issues. An independent model tester showed it on the real programs.
- **How it showed.** `WINDOW 5s EVERY 30s ALIGNED` ended at once with `history_gone` on a relay that keeps 10 s.
- **Cause.** Such a board takes a running start from the result before its first, whose window had expired.
- **Fix.** The query [starts over](../starting-over.md) at the first result that the application wants.
- **Test.** `a_running_start_is_given_up_for_the_first_result_that_is_wanted` in core/tests/proofs/starting_over.rs.
- **Cost.** That first result is not sent ahead.
