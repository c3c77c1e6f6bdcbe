# Looking for ways to lose a trade or stop a node

The exchange, the feed and the relay were read line by line after their fault tests passed, with openraft's source
beside them. Nothing was found in consensus itself. What was found lay at its edges, where something is kept outside
the log, or where a bound had been estimated and not derived. Each case below has a test that failed first, but for
the relay's repeated turns and the count before the first look, which were fixed from reading alone.

## An epoch that nobody could sign

The leader admits trades to an epoch against a budget, since a body may have at most 48 MiB. The budget allowed 36
bytes a trade and 160 a symbol for the index. If that is too little, the epoch is committed and then fails on every
node, and again at every start.

The first guess was that many symbols with the widest numbers would do it. They came close and did not:

| A full epoch of | Body, of 50,331,648 bytes |
|---|---|
| 50,000 symbols with 1 random 64-bit trade each, and the rest in 20 | 32,840,993 |
| The same with 6 each | 44,677,636 |
| The same with 64-byte refs | 49,962,660 |
| Prices chosen so that each split's sample is its cheapest trades | **60,487,463** |

The index splits at the median of 15 samples, so a publisher can make it peel off 8 trades at a time, each time for
two summaries of up to 365 bytes. A budget that covers any shape would have to allow for two summaries a trade, and
admit about 60,000 trades an epoch. Instead a body that comes out too large is laid out again by position, in leaves of
128 to 256 trades. That shape's size can be derived: 20 bytes a trade and 448 a symbol. Every node decides alike, ordinary
epochs keep their bytes, and an epoch holds about 650,000 trades where it held 700,000.

## Trades published twice

A publisher asks every node at once, and a follower keeps the request in case it comes to lead. If the publisher's
machine had died meanwhile, the next election committed its request to start the stream anew. The process that had
resumed the stream was fenced out, and resuming again began at row 1 where it should have begun at 11.

Watching for the connection to close does not help, as a dead machine closes nothing. Remembering replaced writers does
not either, since the dead one may never have been committed. So the leader notes the stream's writer, has the publisher
repeat its request, and commits it only if the writer is still that one. It costs a round trip at a stream's opening,
and nothing in a failover.

## Trades on no member

A snapshot holds no trades; their files follow in the background. `members replace` gave the new node its vote once its
log had caught up, and the old node then stopped being a source of files. Replacing a lone node left the new one
5 files short for good. The existing test replaced all three members and passed, because it counted trades in the
ledger and never looked for the files. The command now waits for the history between admitting and promoting.

`missing_files` was also 0 in two cases where it should not have been: before the first look after a snapshot, and for a
page that a power cut had torn and that the node then jumped over. Files past the checkpoint are now read and synced
at a start.

## A log condemned by its own cleaning

When one old file of the log could not be removed, the next purge went on past it. The next start took the gap for a lost
file and gave up every entry after it, which on a lone node are acknowledged trades. Removals now stop at a failure,
and each is durable before the next.

## What a stranger could cost a relay

| Who | What they did | Now |
|---|---|---|
| A caller that asks and hangs up | Was charged anyway, and could put the allowance of all unlisted relays in debt without bound | Only what passes is charged |
| A peer that trickles a checkpoint or a file | Held a starting relay, or a fetch, for up to 256 s | A call has a deadline |
| A subscriber that subscribes and unsubscribes | Left its guessed load behind, until the relay refused others as full | The guess is taken back |
| One with many queries that also probes | Gained a turn in the worker's queue with each request | It has one place there |

## Checked in openraft 0.10.2

A follower answers an append only once it is flushed, also when it had the entries already. A purge waits for its
snapshot. A conflict below the match index resets it, and an answer to an earlier request is dropped by its id. A former
leader campaigns at its start even with elections switched off, which would pass under the floor;
`enable_leader_restore: false` is all that prevents it. A test now returns a leader with an older disk of its own term: with the setting on,
it loses five acknowledged trades.

## What the review left open, and what became of it

**Power cuts beyond the log.** The test host dropped unsynced bytes of the log alone. Now every sync passes through one trait. The
test's disk keeps each folder's listing as of its last sync, holds those files open, and at a cut gives each name its old file or
its new one, torn after its synced length. A lone node, which nobody can repair, loses power before each of 16 syncs in turn, three times
over. It lost nothing. To show that the tests can fail, four steps were spoilt one at a time, and each was caught:

| Spoilt | Seen as |
|---|---|
| No sync before `vote` and `snapshot` are renamed | The node never works again |
| No sync of their folder | The vote is older than the log |
| No sync of history files | Page 0 is unreadable |
| The forest's checkpoint before its files | The same, in the forest's own test |

Reading for that trait found one real gap: a new `forest` folder's own name was never synced.

**History that nobody reads** is now read back at 4 MiB/s. Finding damage already marked a file as missing, and the filler already
fetched those, so the scan only reads. It goes through the page cache, so it does not see rot under a file that is cached.

**A timed-out upstream held a call for 60 s.** The time itself is right, as a slow line needs it. The fault was that nobody else was asked
meanwhile: a new relay stayed without a checkpoint for the test's 30 s after another upstream had come back. That call now runs beside
the others. Only calls race, and never the use of an answer, because a jump that was cancelled halfway would leave the forest ahead of its driver.

**Small frames.** The review said that nothing limited their rate. That was wrong: 4,000 a second had been the limit all along, with no test. But each could cost a
signature, by announcing old heads in order, or the decoding of a whole relay list, and opening a link cost its caller nothing. Heads of epochs known to
exist are no longer checked, other frames count by the kilobyte, and a link counts as 16 requests.

**Changes of membership** are now in the model, which [found a way to lose a commit](exchange-recovery.md#replacing-a-member-broke-the-survey).

**A second reading** of the two threads that write and sync history, the scan and the shared rebuilding found no loss. A snapshot is released only
once its page is synced, a failed write or sync is an error for good, and the log is purged only behind a saved snapshot. The power-cut test itself
failed in 3 runs of 12 on a busy machine, for having hit too little: several threads sync at once, so counting syncs can pass over one. Repeating the
round still missed in 2 runs of 40. Four further cuts now aim at syncs by name, and it passed 120 of 120.

## Left open

- The model replaces one member of three. Five members with a replacement are too many states.
- The power-cut tests tear a file at its end. They do not reorder its sectors.
