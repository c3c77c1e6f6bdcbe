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
