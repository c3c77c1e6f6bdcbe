# After a `copytruncate`, a true copy was refused, or read from too old a mark

- **Found by** an independent model tester of the clients.
- **How it showed.** A run that appended to an old file stopped for good in 7 of 10 rotations just after its first result. And a rare alert with 4 kB of notices after its last result went back to that result, which the relays no longer had.
- **Cause.** A mark counted only if its own last bytes held the run's id.
- **Fix.** A file is known for a copy by any sign of the run: such a mark, or a whole result beyond the mark. It is then read from the latest mark that it has.
- **Test.** `a_copy_is_found_although_the_last_mark_is_from_before_the_first_result` and `a_quiet_query_keeps_its_place_in_a_rotation_although_other_lines_follow_its_last_result` in `crates/cli/tests/commands/outputs.rs`. Both failed without the fix.
- **What stays.** [A copy from before the first result](copytruncate-takes-an-older-copy.md) has no sign of the run, and still stops `watch`.
  A second tester showed that a quiet query still goes back to its last change if the copy lacks the latest mark, since only marks with the run's id are kept as earlier ones. Keeping others too is left to try.
  `known_issue_so_it_does_if_the_copy_lacks_the_last_of_those` is expected to fail.
- **Cost.** None.
