# What a relay's memory held

**Problem.** With 18,000 subscribers a relay took 1,416 to 1,440 MiB, twice what a221f76 takes, and it was to take no more. **That is still missed:** it now takes
[1,017 to 1,046 against 702 to 709](relay-cost.md#the-fourth-measurement).

## The account

Counters in the cache of history gave this after the first windows of 18,000 subscribers of the standard mix, with no limit on the cache.

| In the cache | MiB |
|---|---|
| Ladders, built | 233 |
| The same ladders as they are stored | 137 |
| Links | 193 |
| Lanes' records | 37 |

A link's digest covers its segment's ladder, so making a page's links builds every ladder, and the cache kept them all. Only an aggregate with a bound on quantity ever climbs one, and this mix has none.

Outside the cache, each of the twelve threads that prove had its own 48 MiB for boards' tables, and made each table for itself.

## The changes

A copy of `examples/proofs serve` replayed one stored history, with the builds side by side on a busy machine. It has four machines on one thread. Every proof's bytes stayed the same. Each row adds to the one above.

| One run of each | MiB: standard mix | `desks.toml` | µs a subscriber-second: standard mix | `desks.toml` |
|---|---|---|---|---|
| d3c94c1 | 1,183 | 1,122 | 10.4 | 30.9 |
| One memo of tables for all threads (a1ffa5e) | 1,110 | 1,023 | 9.6 | 29.5 |
| Keep segments' ladders only for a proof that may climb them, and no digest of the segment in a link (3b61c87) | 725 | 1,005 | 8.9 | 29.4 |

The memo halved the boards' time in the standard mix, and took 72% off it in `desks.toml`. [It was once turned down](fetching-ahead.md#not-taken) for its lock. Now a table is made outside the lock,
so real threads may each make the same one, and gain less than this. All first windows together took 12.2 s before and 9.0 s after in the standard mix, and 14.7 and 17.0 s in `desks.toml`.

The cache also forgets a page that nobody has read for a minute (65a0e59). Otherwise it fills to [its limit](history-cache.md) with pages that no window reaches. No run was long enough to measure that.

### Giving memory back

mimalloc gave all free memory back every 4 s, and a page ends every 3.2 s, so the kernel zeroed the same buffers again and again. It now does so once a minute (1e7dc4e).
In one pair of relays with 1,000 subscribers, side by side, zeroing fell from 6.1% to 3.8% of the profile. The peak rose by 1 to 4% in three pairs. What is left is probably a young process's growth.

## What is left

| Part | Evidence | Why it stays |
|---|---|---|
| The allocator's huge pages and free memory, about 150 MiB | 572 against 421 MiB with neither, at 2,000 subscribers; 344 against 212 at 100 | They [save an eighth of proving](relay-io.md) |
| The feed's last seconds and its rebuilding, about 200 MiB | The same 212 | A catch-up replays them |
| The cache, about 280 MiB | The growth through first windows, above | Making links again takes 32 reads for each lane and page |
| Room for a burst, up to 160 MiB | `cli/src/headroom.rs` | Fresh memory is slow to touch on a virtual machine |
| Recent trains, 64 MiB | 16 for each thread | A limit by age would change which holes can be filled. Not tried |
