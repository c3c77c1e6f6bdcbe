# Ending a restore by command, in a new timeline

## The problem

In 0.3.0, restored members decided by themselves that a restore was over, from the lists in their backup. That had three consequences, each with a test that was expected to fail.

- They did not wait for a relay or a member that only the operator knew of, and signed its trades away.
- They signed the lost epochs again under the same key. A subscriber that had counted three lost trades then verified a count of 4, where the truth was 1.
- A revocation survived only if a relay remembered it. Files inside a gap were taken on a signature alone, so a stolen key or an abandoned history could keep the true files out.

## The decision

`tickproof recover` hands the members the operator's lists. Raft, the floor, generations and the taking back of history are unchanged. A member's doubt gains two conditions: it has the operator's plan, and the log holds a `Halt`.
Only a `Branch` ends the halt, and that entry brings the new key and the revocations together.

The alternatives below were weighed by argument or in the model. Only the chosen one of each was built.

### How to keep the old key from signing

| Option | Outcome |
|---|---|
| Rotate once the members are free of doubt | They sign in between. The model finds this when the `Halt` check is left out |
| Keep the members in doubt until the new key is committed | A member that keeps little history waits for one that keeps more to be free of doubt, so that rule and its model would have to change |
| A `Halt` in the log, before any member is free of doubt | Chosen. It survives any crash, and only adds a condition to the existing rule |

The halt is committed only when some member has passed every other check. So a `recover` that is run by mistake leaves nothing behind that stops the feed.

### Where the branch is

The first guess was the log's open epoch. That is wrong for a deposed leader that survives: its last `Seal` entries were never committed, and the lost history has other epochs in their place.
The branch is therefore the first epoch without a `Record`, and the sealed epochs from there on are built again for the new key, with their trades.
This had two side effects. A snapshot that waited for a page end among those epochs would hold the old key, so it is dropped. And the leader must stop counting heads that were built before the branch, since recording one would stop every node.

The first version also named a branch when it ended a fork. But subscribers of the other history had parted earlier, and would not be told. Such a recovery now leaves a timeline out, which tells everyone.

### Which publishers to revoke

Revoking only those in `operator.toml` fails when that file is as old as the backup. So all are revoked, unless a member's log survived, no relay had more, and nothing was given up.
That exception was wrong: a survivor that was cut off, a relay that was down and an old `operator.toml` can all miss one revocation, and a test revived the publisher. Every recovery now revokes all, which also deleted the exception's code.
The cost: after a restore from a backup that lacks no trade, a publisher could resume in 0.3.0. Now it is told how many rows the exchange has, and sends the rest as a new stream.

We meant to delete the revocations that relays keep. Revocations no longer travel that way, but the same messages carry the *names* that publishers have had.
Without those, a name that is added again with a stale `operator.toml` would resume at row 1 and publish twice. That part stays.

### Files inside a gap

Three paths took files on a signature: a stopped relay's checkpoint, trades without their page, and pages rebuilt forwards from the backup. The third looked safe, because it starts from a trusted head, but a stolen key can extend any head.
Members now fetch trades backwards along the heads' hashes, and rebuild pages only from trades that they hold. Everything else goes to `salvage/`.
The first version copied only whole files, and a trial with real processes missed the trade in a stopped relay's unfinished page. That page is now copied too.

The cost: in 0.3.0 such trades reached the members' disks and later backups, although no query could prove them. Now the operator must keep `salvage/`.

### When a start needs witnesses

Asking for witnesses at every first lead would let a silent archive halt an ordinary failover to a member that has just restarted. A running process cannot have been rolled back,
so the leader asks whether any member has run since the exchange last signed, and needs witnesses only if none has. That was wrong, and [a later rule](proven-runs.md) replaces it.

### What following the manual found

Two runs of `recover` at once each made a key. The unused one left a timeline out, so in two of four such recoveries a subscriber that had lost nothing got `rewritten`. Runs on one folder now take turns.
A run that was killed just after it had recorded its serial had the same effect. At first we did not store the key for the next run, because a second disaster could then sign two histories in one timeline.
It is now stored with the leader's boot id, and is used again only for that very process, which no disaster can bring back.

A relay had 3 s for four answers together, so a slow one counted as silent. That looked like a mere delay, but a cold start also dropped the head that such a relay had shown in its first answer.
With answers of one second each, rolled-back members signed an epoch twice. A head now counts as soon as it arrives, and each answer has 3 s. The cost is that one relay can delay a cold start by 12 s in place of 3 s.

### What stays as it is

| Case | Option | Why it is not built |
|---|---|---|
| A second recovery uses a timeline's number again, if every record of the first is gone | Number timelines by exchange time | A subscriber knows the branch only of the very next timeline, so every recovery would tell everyone `rewritten` |
| A replaced member opens later keys, if `operator.toml` and the backup are both from before the replacement | Take the replaced members from the relays' lineup | The replaced member holds a key that signs lineups, so it could have the honest members shut out |

`relays remove` during a cold start removed a witness with no new timeline. It is now refused until the exchange takes trades, which also deleted the rule that kept awaiting a removed relay.

While members were starting, `recover` advised `--vouch` for a member that answered a moment later. It now prints only reasons that last 2 s.

## Checks

The decision is a list of checks in `checklist.rs`, which imports nothing, and two models run that file. The new model of timelines explores 331,462 states.
The models of own relays and of salvage were deleted with the rules that they described.

With three members, three relays and eight trades on one busy machine, `recover` and one `publishers add` took 6.5 s from the members' start, in a single run. Five of those seconds are waits that 0.3.0 had too:
2 s for unknown members, and 3 s for unknown relays.
