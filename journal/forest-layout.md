# Who builds the trees, and how they lie in memory and on disk

## The exchange indexes, and relays only hash

**Problem.** Each of 120 relays must rebuild every epoch in under 0.15 core. Indexing an epoch of 40,000 trades takes 5.4 to 9 ms, which is
most of that budget before any hashing.

**Choice.** The feed carries the trees already laid out, in the form that is also stored and that proofs copy from. A relay checks every digest from the
leaves up and compares the root: 3.2 to 4.6 ms an epoch. The price is that the feed carries summaries and digests as well as trades. It also made the index a
private choice of the exchange, which is why [four of them](attribute-index.md) could be compared behind one switch.

Sending raw trades was not built; the indexing time above is what it would add to every relay.

## One head proves everything

The starting design proved the leaving edge of a running total with the old head of that epoch. That needs every epoch's directory on disk (64 KB an
epoch, 55 GB a day), a second signature check, and old keys, which a subscriber must refuse once it has seen a newer one. Instead each symbol's history hangs
under the newest head, and so do the old tables of totals. A relay keeps no old directory, and one signature proves a catch-up of 256 results.

## Files that are the same everywhere

Nodes are addressed by page and lane, never by a position that depends on a node's past. So history files are identical on all nodes, and each names the one before
by hash. Filling in behind a checkpoint, healing a damaged block and seeding an exchange node are then one operation: copy a file, and check its hash. The alternative, an
append-only tree with file offsets, would have needed a second forest replayed beside the live one.

Reads use `pread` with a checksum in each kilobyte. A memory map would save the calls, but a failing disk would then be a signal that ends the process.

## Proving was bound by memory, and not by building proofs

The starting design shares finished proofs among subscribers. I expected to need that cache, and profiled first. The profile was flat, and led by the functions that
touch a node first. With interest spread over 1,000 symbols and ten phases, a cache of proofs would mostly have missed as well. So the layout changed instead:

| Before (`088a691`) | After |
|---|---|
| A heap object for each lane and each segment, linked | Flat lists by lane, and one allocation of links for each epoch |
| Every filter decodes a summary out of the body | Bounds and the closed root lie beside the link, and the body is read only to open it |
| Page records parsed into a cache | Read in place |
| Subscribers in any order | In the order of lanes |

`examples/proofs workloads/kestrel.toml 18000 10`, alternating on an idle 32-core EPYC whose speed drifted by a factor of two between pairs:

| | Before | After |
|---|---|---|
| Proving a later result, µs | 5.41, 5.10, 2.64 | 1.92, 2.16, 1.27 |
| Rebuilding an epoch, ms | 7.2, 7.5, 4.5 | 4.4, 4.6, 3.2 |
| First window of trades above a price, ms | 1.59, 1.84, 1.43 | 2.05, 1.95, 1.31 |

The proofs had the same sizes, but for first windows with a side and price filter, which the earlier build still cut wrongly. Sharing happens by copying stored nodes. Only the table of all symbols is built once for each head and kept. First windows did not gain:
they are bound by one read for each segment.

The same change mended a latency fault that the mean had hidden. Finishing a page took 40 ms on a loaded machine, on the exchange and again on each relay, and one epoch in 32 is more than 1%,
so it was the p99 of every wait. Bars and page summaries are now gathered as epochs arrive, and finishing takes 6 to 9 ms there.

## First results and moves

Half the time of a first window of trades is the kernel's, for one read in each segment that it opens. The first 320 bytes of a large segment hold its
largest trades, so they now stay beside its link (`680c4ff`). A segment whose bounds show that all its trades match is copied without judging each node,
and the path to one lane is written without recursion (`b0d7740`). With [the leaving edge](leaving-edge.md) as well, in two alternating runs of
`examples/proofs workloads/kestrel.toml 6000 20`:

| µs to prove | Before (`1a3713c`) | After |
|---|---|---|
| First window of large trades | 1,368, 1,367 | 803, 836 |
| First window of trades above a price | 1,646, 1,630 | 1,351, 1,403 |
| First window of a side and price aggregate | 867, 864 | 857, 871 |
| A later result of the mix | 1.35, 1.45 | 1.02, 1.15 |

I had expected a resume to cost as much as a first window. It proves only what was missed: 1 to 34 µs by class, with the relay's caches warm. First windows
were 2% of a relay's CPU on this mix, so storing trades by lane, which would make a page one read, was not tried.

## Not taken: shorter digests

A VWAP update is 64 B of signature, 13 digests and about 50 B of labels. SHA-256 cut to 24 bytes would save about 100 B, and still miss the goal of 350 B, in exchange for 96-bit collision resistance. The cost of a
delivery is its packet, so the bytes would buy little.
