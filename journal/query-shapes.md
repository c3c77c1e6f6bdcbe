# Queries that the standard mix lacks

Format 2 mended what is "left as it is" below: see [small proofs](small-proofs.md).

Every layout so far was chosen on one mix. So each other shape was run small and at ten times the size, on new seeds, through
the library (`bench`) and through `watch` (`python/benchmarks/shapes.py`, against DuckDB). No result was wrong.
The manual (`docs/performance.md` at a221f76) has the figures. All runs shared at most 12 cores with other work.

## The worst gap: 10,000 symbols

At the small size it was the only shape that made *everybody* late: a wait p99 of 140 ms with 1,000 subscribers, of which 71 ms passed before the head
was signed. Every-symbol OHLC is dearer, but only for those who ask for it.

A profile of rebuilding was flat: hashing, `memmove` and `malloc`. Timers around the stages said more. Medians in ms, at `ac5e9d8`:

| | Copy the state | Hash the body | Append | Tables | Seal lanes | Join records | Write and hash the file | Directory |
|---|---|---|---|---|---|---|---|---|
| Most epochs | 1.4 | 1.3 | 3.8 | 0.8 | | | | 2.4 |
| A page's end | 1.5 | 1.6 | 4.7 | 1.1 | 14.7 | 8.9 | 6.6 | 4.3 |

The trades themselves cost 1.3 ms, and the rest is paid by lane. A page's end is paid twice in a row, by the exchange and by the relay.
`adfcd70` changed three things, and no stored or signed byte:

- States are immutable, so each lane's running summary of the open page was allocated anew in every epoch that it traded in, and every
  lane's pointer was counted up and down. Only the newest state needs them, so it now hands one list on to its successor. A state that is
  extended twice works the list out again from its links. Gathering only at the page's end was [the first design](forest-layout.md), and slower.
- `ac5e9d8` gave four threads equal shares of lanes. Lanes are numbered by first trade, so the first share has the busy ones. Threads now take 128
  at a time.
- Records are copied once and not twice, and the file is built while the directory is rehashed.

`examples/proofs` on the standard market with 10,000 symbols and 20 s of history, alternating, at a load of about 55:

| | Before | After |
|---|---|---|
| Rebuilding, mean, ms | 11.1, 12.3, 13.3 | 9.2, 9.7, 9.9 |
| At a page's end, median, ms | 47, 62, 72 | 30, 40, 40 |
| `bench`, 1,000 subscribers: head p99, ms | 78, 54 | 47, 53 |
| Wait p99, ms | 160, 118 | 100, 133 |
| Relay cores | 0.193, 0.212 | 0.171, 0.183 |

My estimate from the stages was 21 ms for a page's end, and it was not reached. The three changes were not timed apart, and in
`bench` the gain in waits is within the noise. The target of 100 ms is still missed in most runs. The next step would be to stagger
lanes' page ends over the 32 epochs, which changes what is signed. [Another way](page-end.md) was taken.

## Runs that failed

| Workload, subscribers | Load | What happened | Then |
|---|---|---|---|
| `wide-market`, 2,000 | 52 | Wait p99 19 s, and 14 results had not come 15 s after the end, which fails the run | 78 ms with four verifying threads in place of two |
| `wide-connection`, 500 | 54 | Wait p99 2.4 s, with the one verifying thread at 0.89 core | Four threads, next row |
| The same | 61 | Wait p99 2.1 s; heads were late too (p99 256 ms) | 65 ms at a load of 26 |
| `wide-every-epoch`, 10,000 | 87 | Wait p99 1.3 s, 292 refused; head p99 196 ms | 82 ms at a load of 55 |
| `wide-symbols`, 10,000, twice | 61, 60 | Wait p99 1.2 and 3.7 s; head p99 0.8 and 1.9 s | 125, 109 and 93 ms at loads of 49, 37 and 33 |

`bench` gave a thread to each 1,000 subscribers, which is too few when each has 100 queries or reads 100 KB a second. In the first row
the relay spent 1.6 cores and not 0.4, as late subscribers moved 774 times. The last row is not explained. Both runs fell behind in the same
second, the twelfth, which looks like a cause of its own; but three more runs of the same binary and seed had no late result. The cores'
idle time was recorded only for those three. A stall of that size was later [reproduced with a rival for the disk](slow-disks.md).

At `119cb81` on a quiet machine, with more threads for small swarms and a new seed, every shape was held. `wide-symbols` at 10,000 had a wait p99 of 123 ms.
I ran it once more to see where the time went, and it had 56, with heads on time and no slow disk. So that miss is not explained.

## Left as it is

- **Every symbol's OHLC** takes 1.6 MB for each 5 s step. High and low cannot be subtracted, so no table of running totals holds them, and
  the verifier reads each symbol's bars for whole pages. A signed table of bars for each page would mend it.
- **A first window of trades** costs a read for each segment that it opens: 62 ms to prove an hour of one symbol's large trades. That is well
  inside the 500 ms allowed.
- **A price-filtered aggregate over an hour** starts at 122 KB on average, against 3.6 KB unfiltered. The bound cuts every epoch in which the
  price was near it, and nothing is indexed by price across epochs.
- **A VWAP update** takes 7 to 9 µs to verify, and its head's signature 46 to 67 µs. So the target of 60 µs is a matter of Ed25519 and the machine.
