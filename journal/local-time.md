# Which local clock carries the bound

**The problem.** The bound on exchange time was carried forward on `CLOCK_BOOTTIME`. NTP slews that clock, by up to 8% under chrony, and behind a relay that lagged as fast a result
was fresh at 3.7 s old. In a paused virtual machine it stops, and queued results were fresh at 20 s old.

| Option | Why not |
|---|---|
| `CLOCK_MONOTONIC_RAW` alone | It stops in suspend |
| Add up the largest step of any clock between two readings | Each reading's jitter adds up. A browser's wall clock ticks by 1 ms or more, so time would run nearly twice as fast |
| Keep every clock's reading with each nonce | Exact, but every timer in the policy would need the same |
| **Follow the clock that is furthest ahead, and catch the others up once they lag by 20 ms** | Over any span it misses at most 20 ms of any clock, and the bound allows for that |

A wall clock that steps forward now makes results stale. So a head that seems more than a second old makes the bound *doubtful*, and the policy asks for a nonce.

## When every clock stops

The first plan was to read all that is queued before judging, and let each head raise the bound, as heads already did. That fails when the socket's buffer has
overflowed: the newest queued head is itself old, and the last 2 s of the queue pass as fresh. But a head from beyond the bound is proof that the bound is wrong, by an amount that nobody knows.
So once heads have overrun it by 500 ms, the bound and the outstanding nonces are dropped, and nothing is fresh for one round trip. A smaller overrun only raises the bound and
makes it doubtful, or a browser whose clocks run slow would turn stale every few seconds. The client still reads ahead before it hands over a result, since the first queued updates prove nothing.

## Forks

The seed came from a generator in memory, which a fork copies. It now comes from the system, and a client refuses to work in a forked process. A restored
snapshot of a whole machine keeps its process id, so each nonce also hashes the time at which it was made.
