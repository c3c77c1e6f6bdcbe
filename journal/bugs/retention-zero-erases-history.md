# `retention_s = 0` in `node.toml` erased every trade

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Zero, meant as no limit, deleted all history with no warning.
- **Cause.** Only `init` checked the value.
- **Fix.** A node refuses it too, with exit code 2.
- **Test.** `a_member_refuses_a_retention_of_zero` in cli/tests/commands/changes.rs.
- **Cost.** None.
