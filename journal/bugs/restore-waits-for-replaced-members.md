# A restore waited for members that had been replaced

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** Most members had been replaced since the backup, and no relay knew of that. The restored successors asked for the old members, even with `--vouch`.
- **Cause.** Going on with other members needs the log entry at which they voted, and only the relays' lineup had that.
- **Fix.** `members replace` writes such an entry into `operator.toml` as `members_at`, and `recover` hands it to members that are vouched for. The operator is then one more source of a lineup, so the model of successors applies as it is.
- **Test.** `successors::it_does_not_need_those_members_if_only_the_operator_knows_of_their_successors` was an expected failure. The test of the message that names the old members now starts `recover` after that message.
- **Cost.** Two new orders. The command of 0.4.0 cannot read an `operator.toml` that has `members_at`.
