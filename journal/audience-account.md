# Where an audience subscriber's time goes

**Problem.** A relay core held 13,900 subscribers of `audience.toml` as browsers and 23,900 by datagram, and was to hold 24,000 and 36,000. Earlier profiles had covered only parts of the relay.

**Both targets are missed.** On this line the kernel and the feed alone cost more than either allows.

## The account

These are samples of the relay's four cores through one whole run of each kind, on an otherwise idle 32-core EPYC virtual machine, at 92dec96b. That build has [expected pieces](expected-pieces.md).
The samples add up to a ninth more than the benchmark's meter. The host withheld 30 processor-seconds during the first run and 354 during the second, which inflates the second column by about a third.

| ms a second | 18,000 browsers | 30,000 by datagram |
|---|---|---|
| Being interrupted | 385 | 514 |
| The kernel's receiving, and freeing what was sent | 238 | 123 |
| The kernel's sending | 232 | 383 |
| Waking, timers and reads | 47 | 46 |
| Following the feed, with about 30 for the expected pieces | 254 | 308 |
| The live threads' own code, with TLS | 259 | 399 |
| Boards, first windows and freeing views | 26 | 42 |
| The rest | 69 | 83 |
| **All** | **1,510** | **1,898** |
| The meter | 1,356 | 1,688 |
| The target | 750 | 833 |
| Packets a second to the relay, and sends or segments from it | 45,900; 78,100 | 3,500; 75,900 |

**The limit.** As browsers the kernel takes 60% and the feed 15%. A relay with no code for serving would thus hold about 17,800 a core, and 22,200 with no feed either.
By datagram the two take 56% and 15%. Applied to a quiet run's 1.25 cores, that allows about 33,800.

## Must each packet exist?

| Packets | A second, for each subscriber | Verdict |
|---|---|---|
| Updates | 2.26 sends | Queries that are due together already share one. Alerts take 1.2, since each epoch has a result. Only `ON CHANGE` or a longer wait removes those |
| TCP's acknowledgements | 2.5 | The browser's kernel sends them, and delays none for as long as an epoch |
| Renewals | 0.05 | By datagram they keep a NAT's port. A stream could do with half, for an estimated 2%. Not built, since one late renewal would then end a lease |
| Echoes of marks | 512 for the whole relay | An estimated 3% by datagram. The rate is steered by them |
| Nonces | None of their own | They ride on renewals |

A packet that comes alone is dear. With 1,000 coming in each second, two cores took 1,260 interrupts of 43 µs each. With receiving and waking, one such packet costs about as much as ten sends.
The other interrupts are presumably wake-ups, and the receiving side handing buffers back. That price belongs to this virtual machine and its line. [A card that gathers interrupts](browser-cost.md#coalescing-interrupts) lowers it.

## Following the feed

A fifth of a rebuild was short digests, made one at a time. A probe hashed two blocks in three ways.

| Way | ns a digest, three runs |
|---|---|
| The library's hasher | 101, 97, 101 |
| Padding by hand, and one call | 88, 86, 87 |
| Writing 32 padded inputs first, and then one call for each | 55, 56, 55 |

The last needs no vector code of our own, since the processor overlaps one digest with the next. Lanes' chains, leaves and the directory's nodes are now hashed that way.
The table times restoring and rebuilding an epoch of 400,000 trades a second in 5,000 symbols, on one core of a shared machine, with builds side by side. Heads are unchanged.

| Change | Its own gain | Outcome |
|---|---|---|
| Room for a whole page in every busy lane, and short numbers read inline (86762634) | 18.5 to 18.0 ms, one run | Kept |
| Hashing together | Its functions fell from 21% of the profile to 18%, of a total that fell by a sixth | Kept |
| Not hashing a restored body's inner nodes a second time | 4.7% to 2.6% | Kept |
| Reading stored rungs in 128 bits, straight into place | 3.5% to 3.0% | Kept |
| Those three together (591dc79a) | 12.9 and 12.6 ms to 10.9 and 10.2 | |
| Hashing a body's own nodes together while it is restored | An estimated 2% | Not built. Unchecked columns could then take much memory |

What is left is flat. Tallying trades takes 16%, merging the rungs of spans 13% and restoring the body 14%.

## Two small changes

| Change | Evidence |
|---|---|
| A connection's state is fetched when its batch begins (ab7b1dc3) | The two functions that waited for it fell from 3.5% of the live threads' own code to 1.6%, in one profile each |
| The sorted list of names holds their first eight bytes (3e59752a) | The search had taken a fifth of first windows' time. It was not timed afterwards |

## What did not help

Each is one run on the shared machine, side by side.

| Option | Finding |
|---|---|
| Proving up to 2 ms, or 15 ms, of a burst before writing any of it, so that acknowledgements do not interrupt the proving | 8,699 and 8,844 samples against 8,502, switched each second in one run of 7,000 browsers. The swarm was the limit there, so it is a weak test. The account bounds the gain at about 6% |
| Fat LTO with one codegen unit | A rebuild 17.6 ms against 18.5; the live code 12.8 µs against 12.1 |
| Building for x86-64-v3 | 18.4 ms; 13.6 µs |
| jemalloc, or glibc's allocator, with huge pages | A rebuild 17.1 and 17.8 ms, against 16.1 with mimalloc |
| mimalloc without huge pages | 18.4 ms |
| A small cache of freed blocks in front of mimalloc | 16.1 ms, and a page's end 79 against 88. It needs `unsafe`, and was not tried under TLS, which allocates for each record |

## Bytes

The aim of 4,000 B a second is missed too. These are exact, from `proofs serve`, which leaves out most long lists and so counts about 130 fewer than the benchmark.

| Option | B a second | Price |
|---|---|---|
| As it is | 4,302 | |
| Two watchlists, each with its own paths | 4,298 | So sharing the paths of two gains nothing |
| A cut with twice the signatures | 4,238 | About 15 KB more feed in each epoch |
| With four times | 4,132 | About 40 KB, and their signing is in every wait |

## Wrong guesses

- That the allocator or the compiler's settings had a few percent to give.
- That datagrams cause few interrupts, since nothing acknowledges them. In the run above, interrupts cost more than all sending.

## What the usual pace costs

A relay that sends at 200,000 packets a second wakes more often, so these runs compared 8676263, which has no such pace, with eddd9f5 on a quiet machine. Each is one run.

| Cores, with everyone held | Before | After |
|---|---|---|
| `audience.toml`, 18,000 browsers | 1.20 | 1.36 |
| The same, 30,000 by datagram | 1.21 | 1.22 |
| The standard mix, 100,000 | 2.50 | 2.39 |

The first row suggested sending streams at the highest pace, which f8be24f does. It took 1.25, 1.33 and 1.29 cores, against 1.34, 1.32 and 1.31 in alternate runs. That is too little for one more rule, so it was left out.

## Has the standard mix become dearer?

A core held 14,300 browsers of the standard mix, where 6400c78 had held 15,700 to 17,800 on another day. **Whether that is a regression is still open,** since the two were not compared at full size.

These runs alternated the builds, each with its own benchmark, using `--wire --rate 100000` for 10 s. The relay had two cores, and the swarm and the exchange shared two more. The host withheld time from them, and `perf` was sampling.

| Crowd | Build | Relay cores, three runs | Held |
|---|---|---|---|
| 5,000 browsers | 6400c78 | 1.17, 0.59, 1.29 | 0, 0, 0 |
| | bec5d981 | 0.57, 0.97, 0.39 | 4,994, 2,967, 5,000 |
| 8,000 on sockets | 6400c78 | 1.18, 1.03, 1.05 | 0, 4,630, 0 |
| | bec5d981 | 0.22, 0.46, 0.19 | 7,773, 8,000, 8,000 |

The old build never held its crowd, presumably because its swarm needs more cores. So these figures show neither a gain nor a loss. One build's figure also varied by 2.5 times, so no small change could have been judged here.

### What the profiles showed

Each column is five seconds of one run of bec5d981, in ms a second. The last two had one relay core. The feed had 100,000 trades a second, and 200,000 in the last column.

| | 5,000 browsers | 8,000 on sockets | 22,000 with raw frames | 7,500 of `audience.toml` by datagram |
|---|---|---|---|---|
| Held | All | All | 21,870 | All |
| Being interrupted | 256 | 19 | 87 | 20 |
| The kernel's receiving, and freeing what was sent | 79 | 10 | 38 | 9 |
| The kernel's sending | 69 | 92 | 91 | 85 |
| The live threads' own code | 44 | 30 | 117 | 78 |
| Following the feed | 54 | 43 | 67 | 144 |
| All, with the rest | 527 | 222 | 425 | 379 |
| The kernel's three rows, in µs a subscriber-second | 81 | 15 | 9.8 | 15 |
| What the target allows for everything | 40 | 20 | 11.8 | 27.8 |

Small crowds share fewer interrupts, and the browsers' samples add up to a third more than the meter, so the kernel's rows overstate its cost at full size.
They still show where to look. The live threads' own code is a twelfth of a relay of browsers, and over a quarter of one with raw frames.

One lead was not followed. With raw frames, `Wire::train` took 3.5% of the relay. It locks the ring for each train, so it may be waiting for its writes to each frame. One lock for a batch would show whether it is.

### Why the example served only seven in ten

`proofs serve kestrel.toml 100000` served 70,200 subscribers at bec5d981. The fault is the example's. It has 25,000 strangers ask each machine at one instant, and they do not ask again for 20 s.
A machine there answers 200,000 a second, and ignores a stranger who has waited 90 ms, which allows 18,000. In a trial with the requests spread over a second, all 100,000 were served, with the mix's 2.80 trains a second each.
