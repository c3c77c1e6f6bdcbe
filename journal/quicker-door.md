# Admitting a crowd that fits

**Problem.** `desks.toml` left [77 of 12,000 unserved](varied-workloads.md) after its ramp, although the relay had room. Thousands who joined an empty relay took about 8 s to get in.

## The causes

In a real run of `desks.toml` on a crowded machine, the relay ignored or put off 1,700 requests while its load was still under 0.4. A trace of the simulated door showed two causes.

- **A joiner by datagram got no place in the queue while any work had waited 120 ms.** It was told to ask again in 2 s, and could meet the next such moment too. First windows and short stalls cause many of those moments.
- **An idle relay started very slowly.** After its first seats it admitted 2 joiners in a tick, and needed 2 s to reach 100, although its load was 0.01.

## What each change gains

In the simulator, 3,000 join one nearly empty relay. In the first three columns they come within 9 s, and the relay stalls for 150 ms in every 730. In the last they come within 3 s, with no stall.
Each cell is the longest wait for a first result, in seconds, on seeds 0 and 1.

| Change, by itself | Far, by datagram | Mixed, by datagram | Mixed, by stream | No stalls; far, by datagram |
|---|---|---|---|---|
| None | 7.1, 7.1 | 6.8, 7.6 | 8.6, 9.9 | 4.3, 4.4 |
| **If all joiners fit, they get places even while the relay is behind** | 3.0, 3.0 | 4.2, 4.9 | 8.6, 9.9 | 4.3, 4.4 |
| **If all fit, one without a place asks again in 1 s** | 2.4, 2.5 | 4.1, 4.3 | 8.6, 9.9 | 3.3, 3.4 |
| **The pace grows up to four times as fast while the relay is idle** | 7.1, 7.1 | 7.6, 9.1 | 2.5, 3.4 | 3.0, 3.1 |
| An idle relay has 2,000 more places in its queue | 7.1, 7.1 | 7.1, 7.6 | 8.7, 9.1 | 3.0, 3.0 |
| All four | 1.6, 2.2 | 2.5, 3.2 | 2.5, 3.4 | 3.0, 3.1 |

The three bold changes were kept. The longer queue helped only where the quicker pace did as much.

A quicker pace risks overfilling a link. When twice its capacity rushed a shared link by stream on a mixed network, 0.7 to 1% of results were late before, and 2.5 to 3% with the chosen pace.
A pace that grew nine times as fast made up to 5.5% late, and admitted the crowd hardly sooner.

## A relay's own stalls

Streams were still slow on some seeds. After a stall the relay read its echoes late, took that for a queue on its link, and offered no seats. It now discards the marks that were under way.
On eight seeds, the first result's p99 on a mixed network fell from 2.0 to 7.1 s, to 1.6 to 2.5 s.

## What remains

- By stream on a far network, one seed of eight still takes 3.2 s at p99, where the test allows 2.5. The others take at most 1.4 s.
- The gain was not measured on real processes, because no idle cores were to be had.
