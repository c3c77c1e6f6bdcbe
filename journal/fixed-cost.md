# What an epoch costs, whoever subscribes

**Problem.** [With quotes](a-third-of-the-bytes.md) a wide market's head came 10 ms later than in 0.5.0, and an idle relay of 57,000 symbols took 0.56 to 0.60 core, where the aim was 0.5.
No hashed or stored byte could change, and none did.

All times are from a shared EPYC (Zen 5) at a load average of 35 to 120, where one build's times varied by a fifth and were up to twice those of a quiet moment. The host withheld about 0.1% in the one minute that was checked.
A scratch program followed 192 epochs that the build before had signed, and so checked every head and every root of quotes. The *wide* market has 400,000 trades a second in 57,000 symbols.
The *weekday* has them in 24,000, and its *burst* three times as many.

## Where the time went

These are percentages of a relay's fixed time on the weekday, on one core, before any change.

| Work | Share | Work | Share |
|---|---|---|---|
| Sealing lanes, ahead and at a page's end | 15 | Chains and links | 8 |
| Tallying each lane's trades | 14 | Restoring the body from the feed | 7 |
| Deriving quotes | 12 | Storing pages and checkpoints | 7 |
| Tables and tiles | 11 | Salting, and checking the head | 5 |
| *Settling*: a lane's last page joins its spans' rungs | 9 | Hashing the directory | 5 |

Across those, SHA-256 was 16%, copies 7% and the allocator 7%. Switching between threads took about 2% on real processes. No line of code took over 3%.

**The limit,** by my estimate, is about 12 ms an epoch for the wide market: 450,000 blocks of SHA-256 at 11 ns, 20 MB of memory that is written for the first time in seconds at 10 GB/s, and 5 ms of coding trades and rungs.
A relay takes 44 to 49 on this machine. Most of the gap is cache misses in many small places, since every lane's state has left the cache by its next trade.

## The result

`workloads/wide-idle.toml` ran on real processes, with the load, the exchange, the witness, the relay and the swarm all on four cores. The builds alternated. These runs say little about waits on separate machines.

| | 1747ba24 | b4c27f43 |
|---|---|---|
| The relay's cores | 0.626, 0.597, 0.614 | 0.567, 0.551, 0.553 |
| Its memory, MiB | 1,644, 1,627, 1,582 | 1,618, 1,625, 1,625 |
| The exchange's cores | 1.24, 1.21, 1.27 | 1.19, 1.11, 1.16 |
| The head, typical ms | 70, 61, 67 | 61, 56, 56 |
| Wait p99, ms | 272, 259, 234 | 222, 178, 199 |

**The aim of 0.5 core is missed on this machine, and memory has not fallen.** The last four changes below came after these runs.

The next figures are the median ms that a member with four cores takes to index, build and sign, in one run of each build. A member with more cores gains more from the threads, which was not measured.

| | An epoch, before | After | A page's end, before | After |
|---|---|---|---|---|
| The weekday | 19.6 | 14.4 | 53 | 37 |
| The wide market | 27.9 | 23.1 | 74 | 61 |
| The burst | 43.2 | 35.2 | 112 | 84 |

## What each change gained

Builds ran side by side on a core each, four times, and took turns on the cores. Each run's time is divided by what it took to restore its bodies, which no change touched, since that removes most of the noise.
Each row is measured against the one above.

| Change | Processor time, wide market | Time to the view or the head |
|---|---|---|
| The table before the last becomes the next, only changed rows are stored, and the columns are hashed in one pass (a74b1d1c) | −1% | |
| Quotes are derived on several threads, and bars of one price take a short cut (22b4fef9) | −1% | They had been 9 ms of a build's 18 on four threads, with the other threads idle for 5. Not timed alone |
| Lanes are settled between epochs. Sorting goes by digits, two columns are hashed in turns, and names lie in their map (b4c27f43) | −2% | A relay's rebuild takes 13% less on one core, nearly all by the settling |
| Segments and pages' columns are hashed sixteen at a time, and more lanes are sealed ahead (997ceb2e) | −2% | Its rebuild takes 3% less |
| A wide market's checkpoint is stored every second or third page (997ceb2e) | Storing one at every page was 3 to 5%. The saving was not measured | A restart replays up to two pages more |
| A member uses up to twelve threads from 8 ms of work on, where it did from 16 (30de4a30) | | Four cores cannot show it |
| The sums of a round of sixteen hashes are in a fixed order (717f2507) | Under −1% | Salting takes 6 to 9% less |

b4c27f43 also signs the cut beside the salting, which had been one after the other below 45,000 symbols, and lays out the market's tree on up to eight threads.
And a relay waits up to a quarter of an epoch before it works ahead, since that work outranks the threads that serve subscribers. That pause rests on reasoning alone: a loaded relay did not fit on four cores beside its swarm.

## What failed, or was not taken

| Option | Outcome |
|---|---|
| Hashing a restored body's nodes sixteen at a time, height by height (0bc8472d) | Restoring took 3.2 ms in place of 2.9. The bookkeeping costs what the hashing saves |
| Alternating the library's calls for two columns, block by block | No gain that showed. Rounds that alternate within one loop took about a seventh off, in one profile |
| Building for x86-64-v3 | About 3%, but the program would not start on older processors |
| One unit of code generation | Nothing, and the build took nearly twice as long |
| One thread for a wide market's ordinary epochs at a relay | About 6% less processor time, in runs that did not alternate, and by my estimate 12 ms more for every typical wait. It is the next thing to try on a quiet machine: raise `THRIFTY_MICROS` to 28,000 |
| Deriving quotes only for the slots that are asked for | A path needs its siblings, so the feed would have to carry them. A relay with thousands of subscribers asks for nearly all. Not built |
| Gathering a quiet lane's segments only when it is sealed | By my estimate 4% less, and a slower page's end. Not built |
| Using each lane's gathered page again | By my estimate 2% less, and every lane's lists would grow to the largest that they ever needed. Not built |

I had guessed that the table's copy and its five passes were 7% to be won. Reading megabytes in order is cheap, and touching 6,000 rows at random cost most of what it saved.

## What stands in the way

A page's end takes five times an ordinary epoch, and it is as flat: 42% seals the lanes that traded too lately to be sealed ahead, 15% moves lanes and hashes them again, and 6% hashes the page's file.
The head commits to all three, so a large gain needs a format in which a page's ladders and places take effect an epoch or more later.

By my count, quotes' 400 MiB are up to 192 for the edges that catch-ups use, about 60 for the prices of the last five seconds, and the directories that old edges keep alive.
