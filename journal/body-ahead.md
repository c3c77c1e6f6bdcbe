# Building an epoch once in time, not twice

**Problem.** The exchange built an epoch, recorded and signed its head, and sent it; only then did a relay build it again. A page's end, one epoch in 32, costs
three to four times an ordinary one, so it was in every p99 twice. On separate machines sites had most epochs after 77 to 86 ms, and each page's end after 135 to 190.

## The limit

For one epoch of 40,000 trades in 1,000 symbols, a body of 293 KB. Counted by callgrind; blocks are estimated from the instructions of its software SHA-256.

| | SHA-256 blocks | At 1.6 GB/s, one stream | Other instructions, before | After (b076a35, 9b7326b) |
|---|---|---|---|---|
| An ordinary epoch | About 32,000 | 1.3 ms | 41 million | 28 million |
| A page's end | About 120,000 | 4.8 ms | 109 million | 91 million |

With 120,000 trades in 10,000 symbols a page's end hashes about 620,000 blocks, or 25 ms, so it needs threads whatever else is done.

Hashing was a sixth to a fifth of the profile. Two interleaved streams could halve that, for unsafe code and a batch of hashes at every level, so they were not built. Tallying
trades into rungs was 45%. The rest is flat, and much of it waits for memory: each lane's rungs, columns and peaks leave the cache between two epochs. We are about
five times above the limit of hashing alone.

## Options

| Option | Outcome |
|---|---|
| Send the body as soon as it is indexed (5d637cf) | **Chosen.** The relay's build and most of the way now run beside the exchange's |
| Read each trade once, make the market's rungs of its lanes', keep rungs sorted, read three varints from one word (b076a35) | Chosen. The bytes are the same |
| Move lanes without copying, and hash the market's entries beside the lanes (9b7326b) | Chosen |
| A sorted list in place of the hash table, alone | No gain: its search cost what hashing had. Remembering a run's rungs made the gain |
| Find all cells first and add afterwards, in case stores held up loads | No gain. The guess was wrong |
| End a page's ladders an epoch late | Not built. A span's digest would change after it was made, or the newest page would be no span: a new format for prover and verifier |
| Work ahead for lanes that may not trade in the last epoch | Not built. With 1,000 symbols nearly all do |
| Sign the cut while the head is being recorded | Not built. It might save 2 ms, and would sign a directory that no majority has built |

## What the body's signature means

One node signs the digest of a body whose trades are committed. That is no head and no node of a directory, so it proves nothing to a subscriber. It keeps a relay from
building or passing on a stranger's bytes: before the signature there is one unpacking and one hash, as for a whole epoch. The relay builds one such body an epoch, holds the result
aside, and uses it only if the signed head names that body and that root. If a faulty node sends another, the relay builds again, and first gathers its open page again.

A review then found that a body whose summary belies its trades could panic a relay, on that one node's word. c2ba4cb mends it.

The head, details and cut follow as a second portion with spares of their own. In the simulation that costs 0.009 of a copy. Bodies under 4 KiB, and followers that are behind, get whole epochs.

## Results

On separate machines a far site's p50 and p99 fell from 57–69 and 87–140 ms to 54 and 79–84, although heads now also wait for a commit ([the table](feed-far.md#the-table)).

The rest is from a quiet 32-core EPYC, three runs each, with the builds side by side on separate cores: `596f0a8` before, and `11fb500` after. First the forest alone, in median ms:

| Trades/s, symbols, cores | An epoch, before | After | A page's end, before | After |
|---|---|---|---|---|
| 400,000, 1,000, one | 8.1–8.4 | 6.4–6.7 | 26–30 | 24–28 |
| 1,200,000, 10,000, one | 32–33 | 27 | 117–127 | 106–120 |
| The same on twelve | 10.7–12.4 | 8.4–10.8 | 35–39 | 30–33 |

So the tallies gained a fifth of an ordinary epoch, and under a tenth of a page's end. Without 9b7326b the last cell was 30–38, so its own gain is within the noise.

Then one node, `generate` and one relay on loopback for 13 s, with p50 and p99 in ms from the epoch's end. They have 4, 2 and 2 cores at 400,000 trades/s, and 8, 2 and 6 in the wide case.

| | Before | After, without bodies ahead | After |
|---|---|---|---|
| 400,000: offered | 11–12, 20–29 | 11–12, 21–44 | 12–14, 23–36 |
| The relay has the body | | 15–16, 25–54 | 7, 9–25 |
| It has the head | | 15–16, 25–54 | 13–14, 23–37 |
| Its cores, with no subscriber | 0.115–0.155 | 0.106–0.138 | 0.111–0.143 |
| Wide: offered | 28–29, 64–68 | 26–29, 52–60 | 28–32, 61–63 |
| The relay has the body | | 39–43, 64–74 | 24–27, 32–37 |
| It has the head | | 39–43, 64–74 | 30–34, 62–64 |
| Its cores | 0.53–0.56 | 0.48–0.52 | 0.50–0.53 |

A relay starts to rebuild 8 ms sooner, or 16 in the wide case, and at p99 16 to 39 sooner. The exchange pays about 1 ms for that, and up to 4 in the wide case.
A mistake in my script dropped the times at which the relay had rebuilt. On a busy machine, with two cores each and a slower kind of build, one run took 55, 126 before 5d637cf and 32, 74 after.

**Missed.** In the wide case the head alone arrives after 62 to 64 ms at p99, and 60 was wanted for the rebuilt epoch. A page's end takes the exchange 30 ms on twelve cores, a quarter of one core's time:
giving lanes their new places and joining the file still run on one thread. Signing's p99 did not fall. A relay's fixed cost fell by a tenth at most, which leaves most of its rise since the first release.
