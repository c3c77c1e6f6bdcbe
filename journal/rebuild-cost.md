# What format 2 costs to rebuild

**Problem.** The model put ladders at 0.055 core and 5 ms. As first built, on a busy core at 400,000 trades/s, an epoch took 13 ms and not 2.8, and a page's end 77 ms and not 5.5.
The exchange pays that and then the relay, and one epoch in 32 is enough to set every p99.

A profile of page ends alone showed copying, sorting and coding of 208-byte rungs with 256-bit sums. Each was written three times: to be stored, to be hashed, and into its span's.

| Change | Effect, on that core unless stated |
|---|---|
| Sums of 128 bits, division by a multiplication, and one encoding to store and to hash. Trades that could pass 128 bits get no ladder. A page's rungs join their span's during the next page, each lane at its own time (2743e63) | An epoch 13 to 9 ms; a page's end 77 to 36. Not timed apart |
| The body's hashing, the busiest block's lanes and the tiles shared out, on up to 12 threads (46155a0) | At 1.2 million trades/s in 10,000 symbols, on 24 busy cores: 36 to 22 ms, and 163 to 92 |
| Each lane counts its spans from another page (1a03af0) | Every eighth page had made results 120 to 190 ms later on two cores. Now each page ends an eighth of the spans. The slowest page's end is within 1.4 times the median |
| A relay keeps ordinary epochs on one thread (72ab124) | Four had woken 2,200 times a second. Not timed apart |
| A small cache in front of each tally's map | No gain in two runs, so it was dropped |

Taking ladders off a page's end altogether would mean that the newest page is no span yet, so every first window would read one more page by segments. It was not built.

## The result

A 32-core EPYC, the first release and format 2 alternately, three runs each. The first five rows are `examples/proofs` on one core, against format 1 at 53d1537.

| At 400,000 trades/s | Format 1 | Format 2 | Allowed |
|---|---|---|---|
| Feed, KB an epoch, 1,000 and 4,000 symbols | 293, 304 | 314, 331 | +25% |
| Disk, B a trade | 7.8, 9.4 | 9.0, 10.4 | +25% |
| An epoch, median ms, 1,000 symbols | 2.2–2.4 | 7.9–8.9 | +0.1 core |
| A page's end | 5.1–5.5 | 29–30 | |
| Verifying `desks.toml`, µs a subscriber a second | 692–812 | 401–446 | No more |
| `bench`, 100 subscribers: relay cores | 0.052–0.066 | 0.141–0.158 | +0.1 |
| Until the head is signed, p50 ms | 8.6–8.8 | 16–17.7 | +10 |
| p99 | 11.3–13.6 | **24.8–28.1** | +10 |

| At 1.2 million trades/s in 10,000 symbols, all on one machine | Format 1 | Format 2 |
|---|---|---|
| Until the head is signed, p50 and p99 ms | 25–30, 42–47 | 40, 76–79 |
| Until a result is verified | 39–46, 77–81 | 66–68, **142–156** |

The rows from `bench` also hold the new feed, and the members' agreement before signing. Rebuilding alone adds about 0.065 core, and the whole relay 0.075 to 0.106.

**Missed.** The aim was a relay that has rebuilt within 60 ms at p99 in that burst. The head alone takes longer. Each trade is tallied three times, by its lane's size and price and by the market's size, and a page's end
finishes about 2,700 lanes' ladders, twice in a row. The market's rungs are [now made of its lanes'](body-ahead.md), and the two builds overlap. Sending segments' ladders in the feed would spare relays most of the rest, for about 12% more feed.
