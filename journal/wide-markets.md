# A million listed symbols

**Problem.** `chains.toml` lists a million symbols, of which about 60,000 trade in a page. It took 4.1 relay cores and 4.3 GiB, and nobody was held.
[Idle lanes were known to cost little](signed-cut.md#busy-lanes-first), but that had been measured with symbols that trade in every page or in none.

All times are from a machine with a load average of 50 to 200. No stored or signed byte changed.

## Three causes

**The page in which all were listed was loaded again and again.** An open page file took about 140 B for each of its lanes, read or not. With the other pages that passed the cache's limit, the oldest page went first, and every day-long window needed that one.
Lanes past the first 12,000 now take 32 B until they are read, and are found by a binary search.

**Each epoch copied a whole block for one trade.** A symbol that missed the last page lies anywhere in the directory, and its block of 128 lanes takes over 40 KB.
The 192 MiB for remembered directories then held under a second, so a list could not be followed from its last result.

| Option | Verdict |
|---|---|
| Other places for such lanes | Changes what is hashed |
| A pointer for each leaf, or for each eight | A copy counts up 128 or 16 references, each a cache miss. Not built |
| A layer of changes for each epoch | By my estimate a fifth less memory than patches, and more references to count. Not built |
| **A shared base, and up to 32 patches** | Kept. An epoch copies only the patches |

**A relay ended a page on one thread.** It judged the work by the bodies' bytes, and here most of it is for lanes. By that rule this market fell just short of being shared out. The lanes that have traded lately now count too.
This was found by arithmetic, and its gain in waiting was not timed apart.

## What each gained

`examples/proofs workloads/chains.toml 300 13 SEED`, for seeds 901 to 903, alternately on one core. The later build also had [a finer cut and more signed nodes](costly-shapes.md), which change no list.

| | Before | After | Mostly from |
|---|---|---|---|
| To prove a list's first window, ms | 70, 49, 40 | 1.3, 1.3, 1.5 | The page's index |
| A list's later result, B | 17,919, 17,005, 17,176 | 13,073, 12,596, 12,714 | Patches |
| To prove that, µs | 139, 95, 125 | 108, 111, 108 | |
| To rebuild an epoch, ms of CPU on average | 63, 51, 55 | 45, 47, 46 | Patches and tiles |
| A page's end, median ms | 809, 654, 552 | 448, 450, 419 | The same |
| The process's peak, GiB | 10.1 each time | 2.5, 2.6, 2.5 | The index and patches |

I had expected copying to be most of the rebuild, and it was not. Smaller changes, measured once each with timers and a counting allocator:

| Change | Gain |
|---|---|
| A tile reads all its rows of the table before it writes any | Tiles and the table's change fell from 3.1 to 1.2 ms an epoch, and from 42 to 13 at a page's end |
| Idle lanes share one record of the open page; a quiet lane reserves no room for a whole page; a page that waits to be synced keeps a checkpoint and not a view | Together, live memory fell from 1,400 to 1,200 MiB, and its peak from 1,640 to 1,340 |
| A checkpoint is encoded into one buffer and not two | 152 MB less while it is written. Not measured apart |
| A query checks the lanes that it found last time, before it searches all names | Searches were a fifth of the live threads' time in an overloaded run. Not measured after |

## What is left

| Stage, ms of CPU | Most epochs | A page's end | Shared among threads |
|---|---|---|---|
| Hash the body, gather and append 6,000 segments | 12.0 | 12.5 | Yes |
| Hash leaves, and at a page's end what their blocks carry | 5.8 | 123 | Yes |
| Seal 60,000 lanes | | 172 | Yes |
| Tables and tiles | 5.2 | 20 | Beside the others |
| Give lanes their places | | 18 | Mostly not |
| All | 25 | 376 | |

With only the 100,000 symbols listed that trade, another run took 32 and 312 ms, and 525 MiB. So time now mostly follows what trades, and **memory does not**: an idle symbol keeps about 750 B.
A real relay with 1,000 subscribers took 0.86 core and 2,431 MiB, where it had taken 1.5 and 6,666. That was on three overloaded cores, so it says nothing of waits.
At its full size, in one run of 2b264ea7 on a machine of its own, all 4,000 were held, with a wait p99 of 162 ms, 1.63 cores and 2,465 MiB. **The aim of 2 GiB is missed.**
The next step would be to keep idle lanes on disk.

A head commits to one flat hash of each block's 128 lanes. Nearly every block changes at a page's end, so about 70 MB are hashed then, whatever the code does.

Only 65 s of history were tried. Over a day, quiet lanes' spans end in thousands of different pages, and opening one reads the index of all its lanes. That is likely to be the next limit.
