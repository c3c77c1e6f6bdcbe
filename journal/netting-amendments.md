# Netting amendments

## The problem

One mistyped price stayed in every high for a day, because nothing could take a trade back. A bust must be as provable as a trade, and a subscriber must get the same result whether it is live or late.
All of that is decided in the trusted crate, so the aim was the fewest rules that are exact. [The protocol](../crates/core/README.md#amendments) has the result.

## Options

| Option | Outcome |
|---|---|
| Rewrite the trees | Rejected on paper. A relay would need old trades to reach the next head, and a late subscriber would get other results than a live one |
| Subtract old versions from sums, and use holes only where a price moved | Modelled, and not built. Its record is smaller, and a bust that moves no price needs no new window. But it takes two mechanisms, and a trade could then be subtracted twice: in a hole, in two pieces, or from two logs |
| Make every amended epoch a hole, and prove a disturbed result anew | **Chosen.** Nothing is ever subtracted. The price is that every record carries two bars, and that a query of sums gets a new window too |

**How a disturbed result is proven.** The model had the subscriber ask again. That costs a round trip, and sends every subscriber of the symbol to its relay at once.
Long windows were already renewed within the stream, so a relay now does the same for a disturbed result, and delivery sees an ordinary update.
Asking again remains for `SINCE`, whose boundary a relay does not know, and for windows of over 2 MiB.

**How a board learns of amendments.** Wrapping each table's digest would have changed every hop and the stored tables. A field in the head would have broken old clients' proofs of time before a relay could tell them to upgrade.
A flag beside the root of tables changes neither, and costs a board 33 bytes an update once the feed has had an amendment.

**How a board nets them.** Tiles that avoid the holes would each repeat every symbol. A whole one-symbol proof with each result would cost some kilobytes for each amended symbol.
So the board keeps an ordinary window of lanes for the amended symbols, which costs about 600 bytes an update for one symbol until its hole has left. A growing board pays only in its first window.

**What `restated` says.** The first idea was one entry for each amended epoch that matches the filter. That needs the records, so 4,096 busts would have cost every subscriber of the symbol 227 kB.
The range of epochs in a notice's own link costs 40 bytes, however many busts there are.

**`last` and `prev_close`** are refused. The amendment that decides them can be older than every stored page, so each lane and each table would have to carry a second last price. [Last prices after a bust](last-prices-after-a-bust.md) supersedes this.

## Bytes

These are the bytes of the update that tells of the busts, for `WINDOW 60s EVERY 1s` on a market of 20 symbols. The busts are all in one symbol.
`cargo test -p tickproof-core amendments::sizes -- --nocapture` prints them.

| Query | No bust | One, outside the window | One, inside | 4,096 in 410 epochs, inside | The same, in the first design |
|---|---|---|---|---|---|
| `vwap` of the symbol, as reported | 369 | 407 | 409 | 409 | 409 |
| Its open, high, low and close, netted | 431 | 469 | 2,238 | 9,874 | 234,950 |
| Its `vwap` with a filter, netted | 3,220 | 3,258 | 3,317, and it does not match | 63,277 | 262,961 |
| Its trades, netted | 1,449 | 1,542 | 1,546 | 28,163 | 227,847 |
| `close` of a list of 20, netted | 6,424 | 6,462 | 27,518 | 34,743 | 259,819 |
| A board of `vwap`, as reported | 1,122 | 1,483 | 1,487 | 1,487 | 227,805 |
| A board of `high` and `close`, netted | 2,138 | 2,499 | 5,772 | 13,408 | 464,802 |

In the first design a notice hashed only its whole records. The guess was that mass busts are too rare for their bytes to matter.
A benchmark with 10,000 busts showed that it was wrong: each netted subscriber of the symbol read about 3 MB, and 984 of 1,000 were refused.
So a notice now hashes its symbols, its final bars and its records apart, and a query opens only what it needs. A query with a filter still gets all the records of its window again whenever it is disturbed.

### A mass bust under 100,000 subscribers

On a quiet machine with 32 cores, `busts.toml` held 98,000 of 100,000, with 8,467 late results after the two notices of 4,096 busts. The third notice, of 1,808, made nobody late.
Two groups have 2,000 subscribers: the boards, and those who list the busted symbol's large trades. A smaller crowd with both groups at that size showed that the second suffered most.

Each of them got all 4,096 records, which took 110 kB. That passes a train, so all 2,000 were sent to a stream at once, and the relay's unsent proofs passed their limit of memory.
Each subscriber then built 4,096 amendments, about 2 MB, to keep the few that passed its filter.

| Option | Outcome |
|---|---|
| A tree over the records, by quantity | It would send only those that can match, but changes what is hashed. Not built |
| Let the relay send more packets while bulk waits | It would leave the bytes, the streams and the memory. Not built |
| **Show each record against the one before** | Kept. The verifier restores the row that is hashed. A record without a `ref` takes 7 bytes in place of 25, so a full notice fits a train |
| **Build only the amendments that pass the filter** | Kept |

These are single runs of 5,000 subscribers, with 2,000 in each of those groups and everything on five cores of a busy machine. The two changes were not measured apart.

| | Before | After |
|---|---|---|
| Bytes for each result of that group, over the run | 14,691 | 3,893 |
| Its wait at p99, and its longest, in ms | 3,334; 7,923 | 346; 548 |
| Late results of all groups | 38,564 | 6,294 |
| The relay's memory, in MiB | 1,068 | 610 |

The results that were still late had waited for the swarm's three threads.

**At full size, three runs of 4a6eb678 on the quiet machine each held all 100,000, with no late result.** The groups waited 82 to 104 ms at p99, and 198 ms at most.
That workload's trades have no `ref`. A `ref` or an `id` is still sent whole, so a full notice of trades that have one can still pass a train.

## What a feed without amendments pays

Rewriting `vectors/v2/stints.jsonl` gave the same bytes. The machine was too busy to time a difference of 2%, so these are counts of instructions from one run each under Callgrind.
They are from the `proofs` example on `kestrel.toml`, cut down to 20,000 trades a second and 20 s of history.

| Part | Before, in millions | After | Change |
|---|---|---|---|
| A relay's live threads, with 6,000 subscribers for 8 s | 1,796 | 1,820 | +1.3% |
| Verifying, with 600 subscribers for 8 s | 10,532 | 10,538 | +0.06% |

## What went wrong

- The first property tests failed only in stints. The cause was older than amendments: a renewed window referred to the stamp that the subscriber held, although the verifier drops all that it holds for a renewal.
- `AS OF` makes a result depend on history after its own end. Without a rule for that, two pieces of one receipt could have come from histories that part before the `AS OF`.
- Under paths that several updates share, the verifier gets no siblings, so it would not have seen the flag. It now searches the shared nodes too.
- A late copy of the update that made a subscriber ask again could start just where a piece of the new window had ended, and was then taken for a lie. Such a query now blames nobody until its next result.
- A relay first found the holes under a held span by reading all of the lane's records. It now searches each notice by epoch, because that runs on the live threads.
