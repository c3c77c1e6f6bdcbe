# Crowd tests that another policy can be judged by

**The problem.** The crowd tests ran seed 0 alone, and every other seed failed 7 to 11 of the 62. Each run took its bottleneck from the length of the test's name.
So any new policy would have turned them red by chance, and renaming a test changed what it tested. They also took far too long for `cargo test`.

## The suite now

Every case and limit is kept, and each run names the bottleneck that it happened to get before. Each is judged by the worst of three seeds.
The harness, and no longer each case, asserts the promises and bounds the packets.

The sweep has 394 runs with 1,681 figures. On six seeds no promise was broken, and these figures missed their limits:

| Seeds that missed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Figures | 30 | 11 | 6 | 4 | 5 | 74 |

Of those 130, 78 are the new bound on packets. The old list had 11 lines. The others come from the further seeds and from [dearer processors](simulator-costs.md). The worst are these:

- After 30 s with nothing from the relays, on a mixed network behind links of bytes, recovery takes 20 s or more. On one seed a subscriber was still stuck after 40 s.
- A dead site's subscribers behind a policer, mixed and by stream, miss their 6 s on half of the seeds, and at worst do not recover.
- Relays that hold nonces left three subscribers of 60 stale on one seed, mixed and by stream.

## Misses that depend on the seed

| Option | Verdict |
|---|---|
| List exactly what the three seeds miss | Any change of timing would add and mend lines by chance |
| Judge the median, or play a failed seed again | It eases the limits |
| Also list the figures that only come near a limit | It eases those limits |
| **Record six seeds, judge three, and play more when a listed figure seems to have changed** | Chosen |

Each packet's loss and delay used to come from one stream of random numbers, so one more packet anywhere changed the luck of all. They now depend on the subscriber, the direction, the epoch and the packet's place in it.

This does not make the sweep immune. Leaving one seed out of the list at a time, that seed had 1 to 10 misses that the other five did not cover, five on average.
A change that moves every packet will meet about as many for each seed, and they have to be told from regressions by running more seeds. The quick tests have no such rare miss on six seeds.

## Planted regressions

Each of these changes to `tuning.rs` was run against one or two tests that seemed likely to show it, in the suite of 0.3.0 and in this one. The rest of the sweep was not run.

| Change | Test | 0.3.0 | Now |
|---|---|---|---|
| `FULL_LOAD` 0.6 | Twice a link's capacity | Caught | Caught |
| `ANSWER_TIME` doubled | A lost relay | Caught | Caught, only because a rare miss spread to every seed |
| `UNPROMPTED` doubled | A cut of 5 s | Caught | Caught |
| `WIDESPREAD` 1 | A policer and a dead site | Caught | Caught |
| `JOIN_STEP` 900 ms | A joiner among bad relays | Caught | Caught |
| `FULL_AFTER` 1 s and 2 s | A weak or stalled relay with room | Passed | Caught |
| `GROWTH` at most 0.03 | A halt of 3 s | Passed | Passed |
| `BUSY_WAIT` 20 ms | A cut of 5 s | Passed | Passed |
| `SHED_WAIT` 2 s | A dead site | Passed | Passed |
| `ALARMS` 4 a second | A shared machine | Passed | Passed |

In those runs a listed figure could reach 1.5 times its worst. That was more than luck needs: one that six seeds put between 37.1 and 37.5 could grow to 56.
The ceiling now follows the spread of the seeds, which makes that one 41. Waits that never end are also counted as a figure of their own, since a listed "never" has no ceiling.

## Speed

CPU seconds on a busy machine, one run each.

| Change | A cut of 5 s with 1,800 subscribers | The subscriber tests |
|---|---|---|
| Before | 4.6 | 96 |
| Optimisation level 3 alone | 3.9 | |
| The `sim` profile, with the first four changes below | 3.1 | |
| All five, in the test profile, with 8 of the 40 storms and `mimalloc` | | 62 |

1. An idle relay is skipped until a packet, an epoch or its timer comes. Polling was a fifth of the time with few subscribers.
2. Events are kept in buckets of a millisecond, in place of a heap that took 6%.
3. The oracle works on the world's own thread, and once for each run.
4. A stream is read by copying, and not byte by byte.
5. An alarm for a deadline that has since moved does not touch the subscriber.

I did not time them one by one. I had expected the optimisation level to halve the time, but the profile is flat: no function has over 7%, and most of it is the production code proving and verifying.
Sharing verification among subscribers would be the next gain, and would stop testing their verifiers.
