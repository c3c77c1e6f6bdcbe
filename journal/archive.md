# The archive

## The problem

Two scenes lost acknowledged trades under default settings. A backup that was older than every relay's history left a gap. Relays that lost power together with the
exchange's disks lost their last seconds, since they never sync their newest two pages. And nobody answered a query about last week, although the members keep every trade.

## What makes a relay the archive

| Option | Verdict |
|---|---|
| A flag | One start without it deletes everything older than 75 minutes |
| A third kind of holder in the certificate | Members of 0.3.0 cannot decode it, so the archive could not be added before they are upgraded |
| A field in the credentials file | 0.3.0 ignores unknown fields, so a downgrade would delete the history |
| A file with the credentials in a table of their own | Chosen. Members see one of the operator's relays, and 0.3.0 refuses the file |

The file can be forgotten too. So the folder is marked, and `status` asks the relay whether it is the archive. The archive follows the members and not the feed file's
upstreams, since those may be relays that keep 75 minutes.

## How subscribers find it

On the signed list, even old clients would find it. But one machine would get a share of all live subscribers and of every failover, and with 60 relays a query would ask
30 on average first. So `feed.toml` names it apart. A subscriber asks it only after a `history_gone`, and then once in every four steps of its search, so one liar
sends nobody there. In the simulator, with 60 relays that all refuse, it serves within 2 s. The price is that such a query waits while the archive is down, where it used to fail.

## Syncing

Syncing the journal of the newest two pages was not enough. Reading the order of writes showed three more holes:

- The journal reuses a file two pages later, whether or not the forest has synced that page.
- A start jumps to the checkpoint in the tail, which is stored a second after the feed stops. The forest may put off its sync for 2.4 s, so the page before could be skipped.
- A restart deletes and rewrites the open page's file.

The first attempt waited for the forest with its `flush`. That stops the writer thread, and so the rebuilding behind it, and stores a checkpoint each time. With each pack's
sync as slow as a page, the archive fell behind and the test timed out. `Flusher` only hurries the sync and waits for it. One test uses a milder disk, 200 ms a
pack, with epochs in bursts. Another has the slow disk: 320 ms for a page and for each pack's sync, under a feed that does not wait. There the synced epochs trail by up to
about five pages, the lag does not grow over 16 pages, and every epoch that the archive calls synced survives a loss of power. The first attempt was not run against that test.

Acknowledgements do not wait for the archive. An epoch that has not reached its disk when every other copy is destroyed is still lost.

## A week of history

One trade a second in five symbols, 6 million epochs, 4.0 GB. Release build, with five nodes on three cores of a machine at a load of 50 to 100.

| | |
|---|---|
| Start | 0.05, 0.10, 0.09 s, and 0.13 to 0.14 s with the packs dropped from the page cache |
| Memory and open files at the start | 39 to 44 MiB, 42 to 44 |
| A five-minute VWAP, or a day's row for each symbol, from 2 to 7 days back | 0.05 to 0.08 s, with the refusal by the listed relay |
| Memory after twelve queries | 419 MiB, which is the cache's limit |
| An empty archive | About 1,000 files a second, and 1 ms of processor for each. Six hours took 13 s |
| A restore from a backup that lacked 5.5 hours of files | 34 s, once |

We expected the start to grow, and it hardly does: it reads 16 KiB for each pack. Two other things grew.

**The list of missing files** had an entry for each file. As runs of pages, an empty archive of that feed starts with 45, 47 and 44 MiB, against 65, 62 and 65. The difference
would have been about 1 GiB at a year.

**A list of an old interval's trades** took 0.85 to 1.05 s and 170 MiB for 60 trades. A relay proves a stream towards the present until its byte budget is full, and in a thin
market that is many hours of pages. Ordinary relays hid this, as they have only 75 minutes.

| Change | 60 trades |
|---|---|
| None | 1.02, 0.85, 1.05 s |
| A fixed interval stops at its result | 1.14, 0.70, 0.62 s |
| The same, in a development build with six hours of history | 0.87, 1.11, 0.85 s |
| There, the samples that weigh a query also stop at their ends | 0.02, 0.03, 0.02 s |

Back on the week, in a development build, an hour's list took 0.11 to 0.12 s where it had taken 2.1 to 2.6, and the twelve queries left 116 MiB.
So the first guess was the smaller part. We also guessed that reading ahead made a later gap refuse the query. A trial showed that it did not, although the commit says so.

Not changed: the disk takes 570 MB a day with next to no trades, since each epoch stores its delegation and signed head. That is the stored format of every node.
