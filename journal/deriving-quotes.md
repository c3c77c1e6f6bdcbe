# Deriving quotes on every node, and why relays still wait for the forest

[fixed-cost](fixed-cost.md) supersedes its times.

**Problem.** Every member and relay must derive the same [quotes and movers](../docs/protocol.md#quotes) in each epoch, whenever it started, for up to 60,000 symbols. The salt changes with each head, so the whole tree is hashed anew, and after the head is signed.
In a wide market building the forest already set everybody's wait.

All times are from a shared EPYC with AVX-512 at a load average of 40 to 130, where one build's times varied by a third. It counts no instructions. The market has 400,000 trades a second in 57,000 symbols, unless a row says otherwise.
`proofs stages 400000 57000 256` gives the stages, and timers that were not kept gave the parts of a rebuild.

## The result

3406a7ba and this design ran `workloads/wide-idle.toml` alternately. The load, the exchange, the witness and the relay shared four cores, so each page's end was three rebuilds at once, and that sets the p99.

| | 3406a7ba | With quotes |
|---|---|---|
| The relay's cores | 0.506, 0.488, 0.522 | 0.597, 0.566, 0.555 |
| Its memory, MiB | 1,236, 1,248, 1,247 | 1,658, 1,733, 1,653 |
| The exchange's cores | 1.08, 1.03, 1.09 | 1.16, 1.11, 1.12 |
| Wait p50, ms | 61, 56, 62 | 72, 64, 67 |
| Wait p99, ms | 228, 196, 198 | 240, 202, 189 |

**The aims were 0.5 core and 90 ms. The first is missed, and these runs cannot judge the second.** Quotes cost about 7.5 ms an epoch, and savings in the forest won back little of that.

## The structure

An epoch has about 5,000 lanes that trade. A lane's quote also changes when a trade leaves one of its five bars, so several times as many quotes change.

| Choice | Why | Not taken |
|---|---|---|
| Lists in the order of lanes, one for each epoch and one for each five | One pass over 16 lists gives every bar, and reads memory in order. The lists never change, so a view can fork | A ring of prices for each lane would be copied in each epoch, or be rebuilt at each fork |
| An edge holds only the totals and bars that changed, and 12 B a slot | About 3 MB an edge with its tree | The directories that a relay remembers hold totals too. But each is 14 MB, so only 1.4 s of them fit, and a step of 2 s would lose its base |
| Octaves of slots under a balanced tree | A split is a few operations on bits, so no shape is kept. Each octave is hashed level by level, and a leaf's lowest siblings lie together | The prototype's splits at the geometric mean give the same mean depth, but need a table |
| At most 65,535 slots | The tree costs 40 ns a slot in every epoch, whether the lane trades or not | The prototype's 16,384 left most of a wide market to the directory |
| A node derives nothing for 50 epochs after a checkpoint | The movers need each lane's last price from before those epochs, which may be hours old | Reading the last two trades files gives the bars, but not that price |

With the same symbols among a million that are listed, a relay took 49 ms to rebuild an epoch where it took 32 without quotes, in one run each. My guess is that a pass then finds few lanes in each group of 64, so that their cache misses do not overlap.

The limit for the tree is two blocks of SHA-256 a slot. By my estimate sixteen at once take 11 ns a block, which makes 1.3 ms. It takes 2.3.

| Step, each on top of the one above | Deriving, ms | Salting and checking at a relay, ms |
|---|---|---|
| First version | 11.2 to 11.9 | 3.4 |
| Bars written without divisions | 10.3 to 11.6 | 3.4 |
| The hash's rounds unrolled, and lists and names fetched ahead | 6.8 | 3.1 |
| No bar chosen as an `Option`, which stalled on its own stores | 5.1 | 2.7 |

The last row is a lower quartile, and the others are medians. I had guessed that the fifteen divisions of a lane's bars were most of the cost. They were a tenth of it at most, and cache misses were the rest.

## The movers' list

Each lane that is listed adds two bytes to every packet of movers. These are the bounds, in percent, at typical edges.

| Lanes listed | 0 | 4 | 8 | 16 | 64 | 255 |
|---|---|---|---|---|---|---|
| `audience.toml` | 1.85 | 1.18 | 0.43 | 0.35 | 0.25 | 0.19 |
| `weekday.toml` | 2.57 | 0.93 | 0.58 | 0.56 | 0.47 | 0.39 |
| The same in its burst | 3.14 | 2.19 | 2.07 | 2.01 | 1.90 | 1.83 |

So a few wild lanes are worth listing, their number varies, and no list helps when the whole market moves. Each edge lists as many as its own reaches repay, by a rule in integers.

## Carrying the signatures

A relay of 0.5.0 hangs up on any extension of the feed, and the encoding of an epoch is also that of the members' logs. Asking for an extension would have made a new relay dial an old member twice, and every upstream pack and code each epoch twice.
The signatures go in a skippable zstd frame behind the epoch instead. Every release reads the same bytes, in any order of upgrades. They take about 300 B an epoch.

At first members compared heads before they signed, and not quotes. [They now compare both](agreeing-on-quotes.md).

## History is still on the live path

The plan was that a relay serves quotes before it has rebuilt the forest. I did not build that, because a relay cannot check or serve them before the head comes, and the head waits for the exchange's own forest.
A relay gets the body ahead of the head, so both build side by side. These are ms after the body is indexed, for 24,000 symbols and with four threads each. They are sums of stages, with a guess of 3 ms for the log's record.

| | The head is signed | The relay has rebuilt | Serving early would gain |
|---|---|---|---|
| An epoch | 20 | 26 | 6 |
| A page's end | 47 | 40 | Nothing |
| An epoch at three times the rate | 35 | 37 | 2 |

An exchange with twelve threads would be earlier, by my estimate so that the gain is 10 ms. The rest of the rebuild would then compete with serving for the same cores.
Signing quotes before the head is built would take history off the path. But a subscriber could then hold a result for an epoch that has no head anywhere, and recovery finds lost epochs by their heads.

What was done instead changes no hashed or stored byte.

| Change | Gain |
|---|---|
| Quotes are derived beside the tables and the directory, once the epoch's trades are added | With threads, an epoch's build and quotes took 17 ms in place of 22, in one run each |
| The exchange salts beside the signing of the cut | Signing takes 2.7 to 3.9 ms, where it took 2.5 without quotes |
| A page's file is hashed sixteen parts at a time, beside the moving of lanes | Not measured alone |
| A table finds its first 131,072 lanes' rows in a list | Not measured alone. The search was 0.4 ms an epoch, mostly at a page's end |
| A checkpoint of up to 64 MiB is encoded once, and its peaks are fetched side by side | Not measured alone. The second encoding was 2.5 ms an epoch |

A page's end took a relay 49, 38 and 36 ms before quotes, and 64, 38 and 63 with them, so this shows no gain there.
Of its 44 ms in one profile, 21 seal the lanes that have traded too lately to be [sealed ahead](wide-page-ends.md), and 14 move every lane to its next place and hash it again. The head commits to both, so spreading them further needs a new format.
