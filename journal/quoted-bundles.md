# Making bundles of quotes and movers

**The problem.** [Quotes and movers](quotes.md) say what a subscriber accepts. A relay must still decide, for each query and with no memory but the cursor, how far they take it, and whether they are smaller than the directory.
A wrong choice is dear in one direction. After a quote the subscriber holds no leaf, so a return to the directory names and walks every lane, at about 500 bytes each.

## What was built

`Prover::bundle` asks each due stream for its next quoted update, and writes one frame for each edge at which some end. Whatever is still due goes by the directory. A late turn or a catch-up is the same loop over older edges.

- **Shapes that would flap never start.** `high` at a step of 3 s has no bar of its length, so quotes could prove it only while the lane is idle. It stays with the directory.
- **A filter starts only by movers.** A quote for an alert takes 200 to 260 bytes, and its held leaf 190 to 270. So an alert that is near its price, or that bounds only a quantity, keeps its leaf.
- **A short step that is more than three results behind** takes one walk of the trees, since each frame has a signature.
- **A lane's bytes** lie in a table of each thread's own, which is keyed by salt, lane and age, and so is never cleared.

## Bytes a second for each subscriber

These are counts of real, verified proofs without a network: 800 subscribers for 20 s, and no lingering. Leaving edges and boards were not yet [packed](packed-numbers.md).

| | Directory | Quotes wherever they can | With the choice below |
|---|---|---|---|
| `audience.toml` | about 4,450 | 1,627 | 1,634 |
| `kestrel.toml` | 1,668 | 1,576 | 1,473 |
| `desks.toml` | 4,387 | 3,765 | 3,446 |
| Its group of one symbol in every epoch | 1,656 | 2,711 | 1,656 |
| `weekday.toml`, before its burst | 6,425 | 3,395 | not run |

**A wrong guess** was that quotes always win. One busy symbol has its own signed node in the directory and needs no path at all, where its quote has a salt and about eight siblings. So a stream of one lane compares rough sizes,
counting the lanes that would share its frame. With that, no group of `kestrel.toml` or `desks.toml` takes more than before. At first a tie went to the directory, which cost the audience's groups of several single symbols 4%. Now it must save 32 bytes.

A sleeping market is the other case, which no workload has. A subscriber keeps the directory's siblings while they do not change, but every epoch's salt changes all of a quote's. Each trade changes at most one sibling, so a lone query
returns to the directory once the whole market has far fewer trades in a step than the query has siblings.

**`weekday.toml` misses its target of 2,300.** Over its whole run, with packed edges and without lingering, it takes 2,945.

- A list of 21 symbols out of 24,000 takes 2,480 bytes, or two packets. About three quarters are siblings, and only fewer or shorter siblings would make it one packet.
- Its alerts take 2,255 before the burst, and 5,110 over the run. The burst moves prices by 1.5%, after which about half of them have fired or lie within the movers' bound. Each of those needs a path in every packet.

## Processor time

`examples/proofs serve` runs the relay's machines without a kernel. For `audience.toml`, a subscriber takes 1.69 sends a second and 8.5 µs. A frame of two lists takes 6.6 µs, and a packet of four alerts 3.4 µs, on a busy machine.
The first profile had an eighth of its time in reading two whole quotes for each piece, a seventh in a recursive walk of the paths, and a tenth in looking up links to learn whether an alert could linger. Now a piece reads only numbers,
which are fetched for a whole batch in two stages. A lone path is a loop, and the movers answer for the links. The machine was too busy to time each of those by itself.

**The roofline** for 18,000 browsers of `audience.toml` is 0.9 to 1.0 core, against 0.5.0's 1.4:

| | Cores |
|---|---|
| 30,400 sends a second, at the 20 to 24 µs of a bare WebSocket server in TLS | 0.61 to 0.73 |
| Following the feed and deriving quotes, as a witness with no subscribers does | 0.23 |
| Proving, if it only copied 1,500 bytes from cold memory | 0.04, and 0.15 as it is |

So two thirds of 0.5.0's time lies at the roofline of this transport. Bytes fell to a third, but a relay pays for sends, and those fell by a quarter.

**That target is missed.** On a quiet machine, in three runs of each with browsers:

| | 0.5.0 | Now |
|---|---|---|
| `audience.toml`, 18,000: bytes a second; relay's cores | 4,444; 1.40 to 1.43 | 1,518; 1.17 to 1.27 |
| `weekday.toml`, 12,000 | 6,150; 1.81 | 2,830; 1.75 to 1.83 |

Outside the kernel, a subscriber of `weekday.toml` takes 26 µs a second, of which 16 are the lists whose windows slide. A frame of two such lists takes 91 µs with its leaving edges, which are opened and packed for each subscriber
anew. They are [now made once](shared-openings.md).
