# A new member got the retention of `init`

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** After the retention was lifted in each `node.toml`, three replacements exited 0 and left the old trades on no member.
- **Cause.** `members prepare` copied `operator.toml`'s value. `replace` compared counts of missing files, each within its node's own retention.
- **Fix.** Members report their retention and the files that they hold. `prepare` takes the longest, `replace` refuses a shorter one than the old member's, and it compares sets of files.
- **Test.** `a_new_member_keeps_as_much_history_as_the_old_one` in cli/tests/commands/changes.rs. `a_backup_does_not_wait_for_a_successor_that_was_given_up` had relied on this bug to stall its successor, and now holds its signing thread.
- **Cost.** A new order, which members of 774d0a4 do not know, so the operator's command is upgraded after them.
