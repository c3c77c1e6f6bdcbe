# Of two overlapping replacements, the operator's files kept one

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Both exited 0.
- **Cause.** Each wrote back the members that it had read at its start.
- **Fix.** Under the folder's lock, the files are read again and given the leader's voters.
- **Test.** `two_replacements_that_overlap_both_reach_the_files` in cli/tests/commands/changes.rs.
- **Cost.** None.
