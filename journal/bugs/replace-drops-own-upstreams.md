# `members replace` dropped the operator's own relays from `upstreams`, and accepted an old member that never was

- **Found by** an independent model tester of the operator's tools, the first by reading.
- **How it showed.** Own relays that stood beside the members left `feed.toml`. `members replace 7 1` exited 0.
- **Cause.** The whole list was replaced, and any absent member passed for one that an earlier run had removed.
- **Fix.** Only members' entries change, and the old number must have been used.
- **Test.** `two_replacements_that_overlap_both_reach_the_files` in cli/tests/commands/changes.rs.
- **Cost.** None.
