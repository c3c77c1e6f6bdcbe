# `--cursor` overruled the history in `--after`

- **Found by** an independent model tester of the clients.
- **How it showed.** A reader with a lost result passed `--after 0=E@0` beside a cursor of the new history, and got no event.
- **Cause.** The place kept the cursor's stint whenever the timelines were equal.
- **Fix.** `--after` alone makes the place.
- **Test.** `a_reader_is_told_by_what_it_says_that_it_has_and_a_command_by_what_it_was_given` in cli/tests/commands/rewrites.rs.
- **Cost.** None.
