# Trying to break the exchange

The question was whether a crash, a loss of power, a change of leader, an old disk or a lying relay can lose an acknowledged trade, sign an epoch two ways, repeat a
trade or stop the feed. Models that wrote none of the code read it twice.

| Reading | Covered |
|---|---|
| At 5aebbb5 | Part of `crates/exchange`, without the log, snapshots, the sequencer or streams. It ran nothing |
| At f897395 | `crates/exchange`, `publisher` and `disk`, the model, the forest's store, and the parts of openraft that purge and hand over. Then each fix |

Most of openraft was taken on trust.

## Two heads for one epoch

The first reading found three faults with one cause: a node signed, or stopped, on its members' word.

1. During a replacement a learner counted itself, and any two of four were a majority.
2. A node could agree with one member, restart on another build, and agree with the other.
3. A sound node could be outvoted while history was taken back.

Now a node signs only what the log has recorded (da121f7, [recording-heads](recording-heads.md)). The model that followed found one more way, closed in 74705a5.
The second reading found nothing in either.

## Lost trades

All four were in backup and restore, and each was shown by a failing test.

| Finding | Seen | How it ended |
|---|---|---|
| A backup left out the signed list of relays. A restored exchange asked only those of `node.toml`, and signed their epochs again | 5 of 10 trades | The list is copied, and followed as it changes (48475b1) |
| `backup` copied any node that had once caught up. After a majority was lost, it replaced a good backup by the lagging survivor's log, and succeeded | 0 of 5 trades | Only a leader answers, after a commit (48475b1) |
| A repeated backup never read its old files, so those that a loss of power had torn stayed so | 3 files unreadable after a backup that missed none | It reads them all (48475b1), so its time grows with the history |
| Page files are proven by the one after. So after a restore across a gap in them, nothing earlier can be copied | An erased member never got the trades | [Copied from a member](gaps-and-backups.md) |

By reading, a gap of 4,096 trades files, or 3.6 hours, also hid all older ones from a member that was refilling. Untried files now go first (c2ba4cb).

## Halts

| Finding | Seen | How it ended |
|---|---|---|
| Two slow nodes of five handed the lead to each other, since a successor was chosen by its log alone | 95 terms, and 37 s behind after a minute | One that keeps up is preferred (48475b1) |
| `members replace 1 2`, with both members, retired the first for good | Two voters, and success | Refused (48475b1) |
| A restored exchange asked one relay at a time, and took any page that was new. A liar could give one epoch every 30 s | By reading | The next is asked after 500 ms, and the newest page wins (48475b1) |
| It rebuilt a relay's body before checking its digest. A true summary over an empty leaf caused a panic, which would end each leader in turn | A test of the rebuild. 23,400 randomly damaged bodies had not found it | The digest is checked first (48475b1), and such a body is refused (c2ba4cb) |

Three smaller ones were fixed in 48475b1: a key's serial could be used twice after a restore, a stream whose acknowledgements had been dropped waited for ever, and a
new folder's name was not synced. And a leader whose head was disputed kept its publishers waiting past `patience_s`, without a reason (d69f2bf).

## Found nothing

- **By reading:** torn and damaged segments, failed syncs, the order of purging and installing a snapshot, the floor against its model, the sequencer, streams, the
  publisher's retries, clocks and `crates/disk`.
- **The upgrade.** Three nodes of a221f76 changed their key, lost one node, and were killed at 25,000 trades/s. They restarted on the new build, once with an erased disk, and
  `publish --resume` went on. All three runs ended with exactly 300,000 trades and acknowledgements, also after a second kill.
- **Checkpoints.** None of 238,073 damaged ones was accepted or caused a panic.

## Left open

The checksums of forgotten streams' names are kept for ever, at four bytes each. Five other findings of the reading were [closed later](gaps-and-backups.md).
