# `members` could mistake which numbers were replaced

- **Found by** a model that read the changes to replacements.
- **Cause.** `members prepare` ignored the numbers that only `operator.toml` has as replaced, as after a recovery that was interrupted just after it learnt them from relays. The new node then had a replaced member's number.
  And beside a leader of release 0.3.0, `members replace` took every number that the members skip for replaced, and had the root key revoke it. After a restore, such a number can be that of a member which has yet to join again.
- **Fix.** `prepare` skips those numbers. `replace` revokes only the numbers that the leader or `operator.toml` has as replaced.
- **Test.** `repeated_replacements::a_new_node_gets_no_number_that_only_the_operators_file_has_as_replaced` failed without the fix. The second fault needs a leader of 0.3.0, and has no test.
- **Cost.** None.
