# The format of quotes and movers

**Problem.** A subscriber of `audience.toml` got 4,500 bytes a second for 122 bytes of news, and half of that was paths through the directory. A prototype reached 1,707 with a salted tree of short digests and signed movers. It was tuned to that one workload, and had no cursors, stints, amendments or recordings.

**Choice.** [The protocol](../docs/protocol.md#quotes) has the design. It differs from the prototype in six ways. Only the outcome was measured: the options that lost were judged by the estimates given here, and were not built.

| Question | The prototype | Now | Why |
|---|---|---|---|
| Bars | Four of half a second, of which the subscriber holds the older ones | Nested bars of 1, 5, 10, 20 and 50 epochs, all sent each time | No bars are held, so a leaf of the directory and a quote are the same base. Steps of 100 ms and 5 s work too. Packed into bits, they take about 6 bytes against 5 |
| Hashing them | In fixed widths | As they are sent | A quote is two blocks and not four, and a list of last prices never decodes them |
| Movers | A bound for each epoch, by which an alert widens its range | One bound for the last 50 epochs | Quiet symbols set the bound, and they jump as far in one epoch as in five seconds. At an estimated 0.4% an epoch, an alert 2% away needed a quote twice a second. Now its range widens once in five seconds, and any packet of up to 50 epochs needs one list |
| Exceptions | Numbers of lanes | Two bytes of each name's hash | The directory's leaves have no numbers. The statement is about the hashes, so a collision costs bytes only |
| Signatures | One for the root, one for the movers | A third for both | A packet with near and far alerts has one signature |
| The cursor | A new field | The value that says "by lanes" for a prefix | A relay of 0.5.0 serves no request with a new field, and ignores this value for a list. With no mark at all, every failover and every lost packet would have cost a walk of the lanes |

Quotes have no largest quantity, which would cost every lane a byte. The volume that entered bounds it for a quiet symbol.

## One frame for all queries

A lane is sent as a change from what one of the queries holds, so the root can be computed only while all of them are in place. Lanes in full would avoid that, at an estimated 20% more bytes. So a frame that cannot be restored is a misfit and no lie, and an ended list is kept for three seconds.
A recording is checked query by query, and sometimes late, so it holds each frame with its quotes in full.

## Wrong guesses

- **That a change of stint could go by the directory.** Every election begins a stint, so a whole audience would have walked its lanes just when the leader was lost. A statement now has the stint's two numbers, for one more byte, and the subscriber works out the successor of its own.
- **That movers which fail from an exact price are a lie.** An honest relay may start from an older price that lay further from the filter, while another relay has just sent the subscriber a quote. So false movers are never reported, and their relay is only left.

## What it gains

`proofs account WORKLOAD 600 20`, in the dev profile on a busy machine, with and without `NO_QUOTES`. One run each, before unchanged results lingered and before leaving edges were packed. The times include signatures.

| For a subscriber in a second | Bytes by the directory | By quotes | µs to verify by the directory | By quotes |
|---|---|---|---|---|
| `audience.toml` | 4,510 | 1,654 | 623 | 234 |
| Its watchlists | 6,261 | 2,069 | 256 | 157 |
| Its alerts | 7,535 | 1,146 | 3,025 | 718 |
| `weekday.toml` | 6,255 | 3,340 | 685 | 335 |
| Its lists of today's change | 5,938 | 2,483 | 218 | 169 |
| Its alerts | 8,793 | 2,386 | 3,032 | 828 |

In WebAssembly, 20 clients ran in one Node process against a network of 0.5.0 and one of this build, in turn, with 2,000 symbols. The client was this build in both. These are the process's microseconds for a client in a second, sockets included.

| Client | Directory | Quotes |
|---|---|---|
| Two lists of 12 symbols | 1,378, 1,304, 1,207 | 1,090, 1,137, 1,154 |
| Four alerts | 10,951, 11,620, 9,752 | 3,410, 3,592, 2,982 |

**A miss.** Today's change for about 21 symbols of `weekday.toml` takes 2.3 packets a second, and the aim was one. By estimate three quarters of that is siblings, which is about what the entropy of the choice of symbols requires at 16 bytes each. Fewer would take leaves that pack several lanes' prices, in a tree for each set of columns.
