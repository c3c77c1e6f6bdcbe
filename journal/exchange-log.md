# What the exchange replicates

Nodes now [agree on a head before signing it](agreeing-on-heads.md), and snapshots are [rarer with many symbols](packs.md).

## Trades as they come, and a small seal

A subscriber's wait starts at the epoch's end, so as little as possible should be left to do then. One entry an
epoch would put about a megabyte of replication and its fsync there. Instead batches are replicated as they arrive,
and the epoch ends with a `Seal` of a few bytes. Every node then builds the same head from the same entries.

How long to gather batches into one entry was measured, with three exchanges running side by side for 15 s at
400,000 trades/s (32 shared cores at a load of about 24):

| Gathered for | CPU of three nodes | Epoch's end to acknowledgement, p50 | p99 |
|---|---|---|---|
| Nothing: an entry a batch | 1.97 cores | 10.2 ms | 24.2 ms |
| **5 ms** | 1.14 | 10.7 | 24.9 |
| 20 ms | 0.78 | 11.4 | 23.9 |

Gathering is nearly free, since a batch is stamped when it arrives and waits for its epoch's end anyway. 20 ms leaves
up to four times the bytes for the last entry, which would cost more on a real network than on loopback, so 5 ms stayed.

## Snapshots only at page ends

The forest can be restored only at the end of a page, and openraft wants a snapshot at a log position. So a `Seal`
never crosses a page's end, and the position of one that reaches it is a state with no open trades. The snapshot is
that page's checkpoint and the publishers' streams. It does not grow with history, which follows from the other
members' feeds by the code that relays use. The log is then two or three pages long, short enough to hold in memory,
and its files are read only at a start.

## Preallocating the log did nothing

The guess was that an append's fsync waits for the file system's journal, and so for every other writer, and that
recycled files would cut the tail. Three writers ran together for 40 s on a busy ext4 disk, each syncing 45 KB every 5 ms:

| File | p50 | p99 | p99.9 | Max |
|---|---|---|---|---|
| Appended to | 0.9 ms | 5.9 | 18.7 | 31.9 |
| Preallocated | 0.9 | 5.7 | 21.2 | 32.0 |
| Overwritten | 0.6 | 5.3 | 16.7 | 31.7 |

The tail is the device's. Plain appends stayed, and with them a simple rule for where the log ends.

## Where the time after an epoch's end goes

The first benchmark showed 22 ms at the median. Timing the stages (load about 70 on 32 cores, medians on the
leader) showed that little of it was Raft:

| Indexing threads | Commit | Index | Hash and sign | In all |
|---|---|---|---|---|
| 32, the default pool | 6.3 ms | 11.2 | 5.7 | 28.1 |
| **4** | 2.9 | 5.1 | 4.8 | 14.4 |
| 1 | 3.9 | 9.6 | 5.0 | 22.6 |

The runs were consecutive and the load varied, as the commit column shows. Still, all cores were no better than one:
the busiest symbol is one task, and each further thread is one more that may be descheduled. The p99 was elsewhere
again. Every 32nd epoch ends a page and took 40 ms to hash, and another 10 to 30 ms went on freeing the page that left
memory, just before the new epoch was offered. Holding the old view until after the offer took that step's p99 from
11–19 ms to 0.4–3 ms.

## The serial stage

Applying entries is the one stage that cannot be spread over cores. At first it held the ledger's lock while it decoded
trades, looked each symbol up twice and read varints of billionths. Fixed-width numbers, one look-up and an unlocked
loop cut the profile samples of decoding and look-ups at a million trades/s from about 2,000 to 1,300. Total CPU hardly moved (9,614 to 9,515
samples), since the longer batches cost more to copy and write. The change stayed because it shortens the stage that
sets the ceiling.

## Throughput

Three nodes and their publishers on 32 shared cores, by `crates/lab/examples/acks.rs`:

| Offered, publishers | Load | Acknowledged | Due to acknowledged, p99 |
|---|---|---|---|
| 4 million, 4; before the serial stage was shortened | 87 | 2.67 million/s | 6.6 s |
| 4 million, 4 | 59 | 3.91 | 0.94 s |
| 4 million, 4 | 49 | 3.42 | 3.6 s |
| 4.4 million, 8; three runs of 15 s | 22–27 | 4.37, 4.37, 4.36 | 165, 197, 205 ms |
| 6.4 million, 8; one run of 8 s | 45 | 6.16 | 346 ms |

The rate includes the wait for the last acknowledgements. The second and third rows are misses, on a machine with more
runnable threads than cores and one disk under all three nodes; why the third was slower than the last, seconds later,
was not found. No run had an election. The limit on an epoch's size capped the rate at about 7 million a second then,
and at 6.5 million since the [safety review](safety-review.md).
