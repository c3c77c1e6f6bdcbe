# Years of history, and days of outage

## The problem

Each page was two files, so a folder gained 54,000 a day, even when idle. All were listed at a start and kept in an index, each was synced by itself, and a disk would have run
out of inodes within a year. After an outage the same cost came all at once. Besides, a checkpoint was stored at every page, and it grows with every symbol that was ever listed.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Subfolders | No fewer inodes or syncs |
| Loose files, merged into packs later | Every byte is written twice, and an outage still makes the loose files |
| One pack for each 1,024 pages, reopened by every run | After a failed fsync nothing may be built on what the file seems to hold, and `init` shares history among nodes by hard links |
| **Packs that only the run that made them adds to** | Kept. A restart costs two more files, and of two packs that hold a page the later counts |

A pack's table has a fixed slot for each page, so files can come in any order, as they do from another node. Memory holds one bit a page. A start reads one table a pack, 53 for each day
of age: that still grows, a thousand times more slowly. Expired pages are punched out, since a relay's limit on disk needs finer steps than an hour.

Files from other nodes were synced one by one. They now wait for 256 more, or for the one that closes a gap, so that all are synced by the time that none is missing.

A checkpoint, and with it the exchange's snapshot, is stored only once the pages since the last would take as long to replay. With a thousand symbols that is still every page.

## After an outage

Three nodes on six cores of a quiet machine, with 10,000 symbols, from the start until all are on time (`acks --outage`):

| Stopped for | Three runs | The release |
|---|---|---|
| 15 minutes | 0.8, 0.8, 0.8 s; 0.9 with 49,000 symbols | 60 to 88 s with 49,000 symbols |
| A day | 51.6, 51.6, 52.1 s | 408 s with 1,000 |

A day is 864,000 heads, so 60 µs each. The signature takes 20 of those. Waking the feed's thread for each epoch is about a sixth of the signing thread's time; offering a page at once would spare it, and was not built.

## Idle symbols

One node and one relay at 400,000 trades/s in 10,000 symbols, with and without 490,000 more that traded once (`acks --listed`; quiet machine, medians of three runs):

| | Exchange | With 500,000 | Relay | With 500,000 |
|---|---|---|---|---|
| Cores | 0.78 | 0.80 | 0.31 | 0.33 |
| Disk after 49 s, MiB | 400 | 747 | 287 | 456 |
| Its growth in the last 19 s | 156 | 187 | 113 | 116 |
| Memory, MiB, all listed within 2.5 s | 848 | 2,204 | 573 | 1,925 |
| The same without huge pages | 719 | 1,453 | 504 | 1,046 |
| Memory, listed at 5,000 a second (one run, shared machine) | 801 | 1,492 | 546 | 1,050 |

The aim was at most twice. An idle symbol takes about 1 kB at a relay. Listing them all at once misses the aim: memory peaks at 3 GB, and the allocator cannot give back huge pages of which a little stays in use. A restart
brought the relay to 969 MiB. Such a listing also makes epochs 5 to 10 s late, since the exchange admits up to 50,000 symbols an epoch, new or not, and a new one is dear. Holding new symbols back
would hold back every publisher behind them in the one queue, so that was left.

The huge pages were not the fault, but mimalloc's refusal to split one. It can be told to, and is once 50,000 symbols are listed. Below that they stay whole, since what splitting costs a loaded relay was not measured.
MiB from 30 to 42 s, all listed at once, on four cores of a busy machine:

| | Exchange | Relay |
|---|---|---|
| 10,000 listed | 775, 795, 768 | 549, 565, 562 |
| 500,000, pages kept whole (one run) | 2,376 | 1,584 |
| 500,000, pages split | 1,376, 1,440, 1,625, 1,397 | 948, 1,028, 1,529, 997 |

The third run shared its cores with tests and was still seconds behind, so it held a backlog and missed the aim. The others are under twice. The listing itself still peaks higher, and made acknowledgements 9 to 19 s late on these cores.
