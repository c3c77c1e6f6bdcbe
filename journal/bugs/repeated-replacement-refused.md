# Repeating a replacement after a restore was refused

- **Found by** independent model testers of the operator's tools, of the whole system, and of recovery.
- **How it showed.** The manual's last step for members that were replaced since the backup failed in two ways. The successor had "a log from before the members were restored", even after the restart that this asks for. With a retention, the old member "may hold the only copy" of expired files.
- **Cause.** The successor's log did not yet conflict with the members' when it started, and did so from their next snapshot on. And the command waited for the old member's history, although the first replacement had done so.
- **Fix.** A node that neither log names sets a log of an earlier generation aside. A replacement that `operator.toml` has as finished does not wait for the old member again.
- **Test.** `repeated_replacements::the_successor_may_start_before_the_members_have_their_next_snapshot` and `the_replaced_member_is_not_asked_again_for_history_that_has_expired` failed without the fixes.
- **Cost.** None.
