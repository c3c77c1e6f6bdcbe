# A restore from before a replacement went on without the new member, which had the log

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** Exchange-3 had replaced exchange-2 since the backup, and alone kept its disk. The other two and the old member were restored, and signed again the epochs of 500 trades that no relay held, while exchange-3 ran beside them.
  `members replace 2 3` then succeeded, and made a voter that never signed or that panicked.
- **Cause.** A starting node asked only those whom its configuration, a log or a leader named. And a log of an earlier generation is set aside only at a start, which admitting a node did not check.
- **Fix.** Every node that follows no leader tells its members of each other, four times a second. One that has lost its log, and finds no running majority, waits 2 s for such calls. It then waits for whoever has once shown it a later log.
  A leader refuses to admit a node whose log may conflict with its own, and says to restart it.
- **Tests.** Those in exchange/tests/exchange/successors.rs, which failed before.
- **Cost.** A restore takes 2 s longer, and so does any start from cold with an empty disk among the members. It is not in the model of the floor, which the change only makes wait longer.

## While that member is down

- **Cause.** Nothing that restored members held named it. Relays knew of it only unsigned, up to 10 s late, and not at all behind the operator's own.
- **Fix.** The leader signs a lineup of the voters with the feed's key, and hands it to the relays at each change and whenever it hears them (`exchange/src/lineup.rs`). A node that has lost its log asks for it while it surveys, and waits for its members if it is later than every log.
- **A late relay.** The members may have leapt to a new generation before any relay answers, and Raft can then no longer take the survivor's log. They stay in doubt, the survivor keeps its log, and the operator is told to restore them again.
- **Not chosen.** Hearing every relay before the leap: `relays remove` needs members that serve, so a dead relay could not be given up. A list signed by the root key in `members replace`: an interrupted command, or one of 0.2.0, would leave none. `operator.toml`: `restore` runs on the nodes, which must not have it.
- **Wrong guess.** That the survivor could stay running through the second restore. It went on waiting for the old member, which had once shown it a later log. The advice now stops every node.
- **Tests.** `restored_members_wait_for_one_that_their_backup_does_not_name_while_it_is_down`, which had been expected to fail and now has a relay, and the two after it.
  Three older tests changed, since their members now wait for the new one: `one_that_they_went_on_without_…` vouches, `a_replaced_leader_that_was_left_running_…` kills it later, and `members_that_wait_for_the_time_…` silences its relay at first.
- **Left.** No relay that answers has the lineup, as when all run 0.2.0 or were erased. That is a known issue, and `known_issue_they_do_not_if_no_relay_knows_of_it` is expected to fail. No rule at the nodes can close it: their files and every answer are those of a run with no replacement, which must go on.
  A node that surveys has not read its log's key yet, so it takes a lineup under any key that its `node.toml` has not retired. A listed relay with a leaked earlier key can then make it wait, unless another relay shows one under a later key. `successors::nor_does_one_under_a_key_from_before_the_backup` shows that, and is expected to fail. It loses nothing.
  Reading the key from the snapshot first was not chosen. That takes seconds in a large market, and would make a true lineup come too late, after the leap. A key from the log's later entries may have been refused.
- **Cost.** A new call in the feed's protocol and a new file. Relays see the members' addresses. A restore from before a replacement needs the new node running, or `--vouch`.

## Finds against that

All by independent model testers. Each has a test in `successors.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| The backup's old majority went on beside a running survivor | The one member that knew of it passed on only its own log's members | It passes on all that it has heard of |
| A node that had not finished joining was called replaced, even once it was stopped | A failed round left the last reason standing | It names the silent node. Its advice to restore that one would have lost its trades, and now is to copy its folder to the members, which kept 500 on real processes |
| A new member at the old one's address stopped the restore for good | The lineup's first version wanted both to answer in one round | An answer without a log is remembered |
| Restored old members were told to vouch beside a running survivor, and signed over its trades | It refused them as replaced, which passed for silence | That refusal stops a node, with `--vouch` too |
| A relay's lineup of a history that was given up held the restore of a later backup | After the leap, nothing said where the restored log had ended | `raft/doubt` does. A node that starts empty still waits, or needs `--vouch` |
