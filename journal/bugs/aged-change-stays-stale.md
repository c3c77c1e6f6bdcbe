# A change that had aged in a batch stayed stale for 10 s

- **Found by** the developers, who had listed it as a known issue.
- **How it showed.** The `unchanged` event that ends staleness came only with the next reminder.
- **Cause.** `watch` marked the result as old after the client had handed it over as fresh.
- **Fix.** `watch` tells the client.
- **Test.** `a_change_that_aged_in_a_batch_is_soon_followed_by_word_that_it_still_holds` in cli/tests/commands/on_change.rs.
- **Cost.** None.
