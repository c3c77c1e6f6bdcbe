# Streams outlive the members

This supersedes the search of restored trades and the rules for unnamed streams in [telling-repeated-runs](telling-repeated-runs.md).

## The problem

A recovery takes trades back from the witnesses, but only the lost log knew which stream each belonged to. So 0.5.0 forgot every stream, refused to resume any, and searched the recovered trades for each new stream's first row.
That guess stopped after a new publisher's 64th stream and failed once the trades had expired. Two tests showed rows signed twice.

A bridge from a broker had a second problem. A count of rows is not an offset, and one that was modelled on the manual signed ten trades twice.
A position cures that only if it matches the rows exactly, also after a recovery. The recovered history can end at any epoch, including one that was signed and never acknowledged.

## Where the record goes

| Option | Outcome |
|---|---|
| Witnesses store names beside the trades, and confirm both | Not built. A listed relay, or a witness between its two writes, can hold an epoch whose record nobody has. The position would then lag the rows in the most usual crash |
| The same, and a recovery stops at the last epoch that has a record | Not built. It gives up signed epochs that exist, and tells subscribers so |
| Witnesses store the record before the epoch is signed, with the register's mark | Not built. It is exact, but needs a second log at each witness, with compaction, catching up and branches, and delays every head |
| The body lists only batches, and a recovery computes each stream's hash from the trades | Not built. It decodes and sorts every trade since the backup |
| **The body holds the encrypted record of each stream that the epoch changed** | Chosen. Whoever holds the rows holds the record, so witnesses, archive and backups needed no change |

The leader reads the recovered epochs backwards, and keeps each stream's last record. A stream that the restored log had counted further than the history is followed back to an earlier record.

Measured on loopback, with one member:

| Measure | Result |
|---|---|
| Trades file after 1,300 trades at 100 a second, one run each | 120,228 bytes with 0.5.0 and 131,959 now, or about 90 bytes for each epoch with trades |
| Reading the records of 8 million recovered trades, from the page cache, one run | 23 ms |

Subscribers get none of these bytes, since a head holds only the body's digest.

## What it costs

- A relay of 0.5.0 cannot rebuild such a body, and no encoding that it accepts has room for one. So an older feed needs `streams enable`.
- A gap loses the records with the trades. Its publishers can then only resume the streams that went on after it, and their beginnings are known only because [later epochs repeat them](proving-across-a-gap.md#a-job-that-lay-in-the-gap).
- Every member must build the same record. Members can differ on a stream's hash only if it began while they were being upgraded from 0.2.0 or earlier. One of them would then stop at its next row, as at any other head.

## Positions

Rows with no position can follow one: a large `send` is cut into batches, and so is a message with many fills. Making such groups atomic would have needed transactions across epochs.
Instead the stream keeps the hash of the rows before its position. A source that seeks gives the later rows again, and the comparison that a replay uses skips them. No position is just the case of seeking to row 1.

## Unnamed streams

The command hashed files in four ways to recognise what earlier releases had published with no name, and still missed an edited file. Now a publisher that has had such a stream only resumes, and that code is gone.

## Wrong guesses

- The feed's columns refused any body with a node after its trees. That was rare until now. Unnoticed, it would have sent every epoch at over twice its size.
- A push first removed its batch's position, since an older one is safe too. But a run that ended within a message then showed no position at all. The batch is now sent in two parts.
- A log that had parted from the recovered history first counted as a gap. That made a second recovery from an old backup refuse new streams, although stints say exactly where two histories part.
