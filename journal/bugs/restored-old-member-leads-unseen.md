# The operator's commands found no leader while a restored old member led

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** After a restore from before a replacement, every command said that there was no leader.
- **Cause.** Only `operator.toml`'s members were asked.
- **Fix.** The members that they name are asked too. A new node's number also lies above all in `operator.toml`, which a restored log has forgotten.
- **Test.** `commands_find_a_leader_that_the_operators_file_lacks` in cli/tests/commands/changes.rs.
- **Its script** left the new member dead, which a restore now [waits for](restore-ignores-unnamed-survivor.md). A copy that starts it empty, with the same checks, passes.
- **Cost.** None.
