# Why a wide market's heads were late

**Problem.** On eight shared cores [`chains.toml` held nobody](varied-workloads.md). Its heads took 261 ms at p99, and a relay took 2.4 GiB.
One epoch in 32 ends a page, and one second in 40 is a burst, so either sets the p99. Every member and every relay builds each epoch.

No hashed or stored byte changed. `forest/tests/wide.rs` pins a head, and checks that it does not depend on how the work is spread.

All times are from a shared machine with a load average of 40 to 600, where one build's times varied by a third. A scratch program followed 224 epochs of this market that 8c5abe6c had signed, and so checked every head.
Its burst covers a page's end. An ordinary epoch has 2,900 segments, and one in the burst has 12,000.

## The result

8c5abe6c and e286acfa ran alternately on one core, at a load of 20 to 100. These are ms between an epoch's body and its view.

| | Before | After |
|---|---|---|
| An epoch | 24, 31, 29 | 23, 25, 22 |
| A page's end | 306, 429, 350 | 182, 176, 159 |
| An epoch in the burst | 63, 78, 73 | 58, 67, 59 |
| A page's end in the burst | 412, 677, 543 | 411, 307, 399 |
| The standard market: an epoch | 4.6, 6.1, 4.8 | 5.3, 4.7, 5.7 |
| Its page's end | 20, 27, 22 | 25, 22, 26 |

So work has mostly moved off the path, and the total fell by about a tenth. The standard market gains nothing.

The whole benchmark ran with 4,000 subscribers and everything on six shared cores. Before, 0.3% of the results were on time, with a wait p99 of 3,190 ms and heads at 1,883.
After, one run had 95.8%, 470 and 265, and another at a load of 580 had 75%, 1,296 and 790. **Nobody was held in any of the three,** and each report named the swarm and the machine as limits.
In the better run, the late results were mostly those of the burst and of the page's end after it.

## The limit

These are estimates from the format. A block of SHA-256 takes about 30 ns with the processor's own instructions, and a cache miss about 100 ns unless it overlaps others.

| Work | Blocks hashed | Cache misses | ms, if nothing overlaps |
|---|---|---|---|
| The table's three columns, in every epoch | 100,000 | | 3 |
| An ordinary epoch's segments, chains and paths | 90,000 | 60,000 | 9 |
| The same in the burst | 350,000 | 240,000 | 35 |
| A page's end: sealing some 35,000 lanes, with their records and paths | 1,500,000 | 1,000,000 | 145 |
| A page's end: what up to 7,800 blocks carry | 1,200,000 | 1,250,000 | 160 |

The first and last rows are fixed by what a head commits to, and follow the symbols listed or lately traded. The rest can be done sooner, or with its misses overlapped.

## What each change gained

Each row adds to the one above. These are ms of one core, in one run each unless two are given.

| Build | An epoch | A page's end | In the burst | A page's end in it |
|---|---|---|---|---|
| 8c5abe6c | 55, 42 | 717, 617 | 106, 113 | 790, 688 |
| Sixteen digests at once (229fd8a0) | 41 | 513 | 94 | 823 |
| Runs of blocks, and each lane's number beside its past | 38 | 473 | 99 | 647 |
| Sealing quiet lanes between epochs | 34, 34 | 257, 251 | 94, 98 | 755, 424 |
| One strip for a run, and a better loop of hashing (839ec183) | 34 | 244 | 92 | 409 |

**Sixteen digests at once** uses AVX-512 through `fearless_simd`, so there is no unsafe code. Other processors hash as before. By itself it can have gained little, since a block with one changed lane has no sixteen digests to make, and that row is mostly noise.
Making each round's word inside the round's loop cut its time at a page's end from 48 to 34 ms.

**A run** is up to 32 blocks that one thread takes together. It fetches their memory in stages and fills the groups of sixteen. A block's carried digest had read each lane's number from its leaf, which was a million misses and 61 ms. It now takes 21.

**Sealing ahead** is the main gain. In a page's last six epochs, the thread that would otherwise wait seals the lanes that have few segments. A lane that trades again is sealed again.
That takes about 230 ms a page, with freeing the page before, and yields to the next epoch after every 64 lanes. A node with no idle time does none of it.

| Other option | Why not |
|---|---|
| Seal a share inside each epoch | It would lengthen a burst's epochs, which have no slack. Not built |
| Work out the next places and the carried digests ahead | One trade in the last epoch shifts most of the places. Not built |
| Keep each block's hash state up to its first change | By my estimate 30% of that hashing, for more memory. Not built |

With six cores, timers then showed that moving lanes to their next places took 19 ms of a page end's 62, on one thread. 9756e921 shares that out, and counts segments as well as bytes when it decides on threads. A page's end took 75 ms before and 61 after, in one run each.

## A head waited behind later epochs

The sealer's debug log showed a second cause. In a burst, one epoch was built 546 ms after its end, and signed after 1,347. One thread built and signed in the order of the log, so a head's `Record` waited for every epoch that had been closed before it.
The bodies of those epochs were also sent too early, since the feed carries only the body after its newest head. So they were dropped, and relays rebuilt after the exchange instead of beside it.

2d622afa builds on a thread of its own, and sends a body once the head before it is offered. In the next run the slowest heads were signed some 40 ms after they were built, and up to 100. That run had the other changes too.
The price is that two more epochs can wait before a slow node's backlog shows. Carrying several bodies ahead was not built, as it would change the feed's protocol.

## Snapshots held up the log

A checkpoint of a million symbols takes 144 MB, and each node stores one every half minute or so. A script synced 4 KB again and again while it wrote such a file, six times each way.
The longest small sync took 35 to 65 ms when the file was synced whole, and 6 to 12 ms when it was synced every 8 MiB. With no such file it took 6 to 9. So e286acfa syncs in pieces. A stall of 470 ms was still seen once, while other programs used the disk.

## Memory

9c9efc6e gives a peak only the bytes that it needs, which saves about 80 B for each idle symbol, and writes a checkpoint without holding it whole.
A relay's peak was 2,554 and 2,590 MiB in two runs before, and 2,221 and 2,349 after. **The aim of 2 GiB is still missed.**

I had guessed that starting from a checkpoint set the peak. It takes 1,300 MiB, and an idle relay then has 1,000. Trading adds 1,000 within ten seconds, and the burst 250.

| What is left | MiB, estimated | Why it stays |
|---|---|---|
| A block's lists pass the allocator's size classes by their 16 B of counts | 80 | Counts apart would add a miss to each read |
| Room for a burst, which is also kept during one | Up to 160 | Pausing it needs a quiet machine to check the standard market's burst |
| mimalloc reclaims a page when a block of it is freed | 80, in one run with that off | Its cost in time was not measured. Larger arenas, and keeping no full pages, gained nothing |

Fresh memory is also time. In one profile, first touches were 256 ms of the 758 that the burst's page end took.
