# `status` hid a replacement that was given up

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** It exited 0, and the next restart of all nodes waited for the discarded node.
- **Cause.** It ignored the members that the nodes report, and whether they were settled.
- **Fix.** It lists every node that a member names, and warns of a learner, an unsettled member, and an `operator.toml` that differs. `replace` waits until every running member has settled.
- **Test.** `status_names_a_member_that_lacks_history_and_a_replacement_that_was_given_up` in cli/tests/commands/changes.rs.
- **Cost.** None.
