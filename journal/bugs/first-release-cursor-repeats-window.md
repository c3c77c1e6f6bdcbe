# A cursor of 0.1.0 gave a `SELECT *` its whole window again

- **Found by** a model that read the manual against the promises.
- **How it showed.** The first result after the upgrade had every trade of its window in `added`.
- **Cause.** Such a cursor is the same before a query's first result as after an earlier one, and the client guessed the first.
- **Fix.** It guesses neither. `watch`, Python and JavaScript refuse the cursor, change nothing, and say what to add. Aggregates and a place with no earlier result are not in doubt, and go on.
- **Test.** `a_place_of_the_first_release_in_a_list_of_trades_needs_the_readers_word` in cli/tests/commands/resume.rs, and the like in python/tests/test_resume.py.
- **What failed.** At first a Rust program had to call `check_stated` itself, which [was not enough](rust-cursor-file-settles-a-doubt.md).
- **Cost.** One edit of the cursor in such an upgrade.
