# The exchange and the operator's relays under five million subscribers

**Problem.** Five million subscribers cannot be run. By [the sizing](../docs/performance.md#five-million-subscribers) they need 264 listed relays, and hand in 250,000 nonces a second.
The guess was that the nonces or the operator's own relays would break first. `examples/upstreams` tests those parts alone.

**Result.** Neither breaks. A relay sends at most one root of nonces in 10 ms, and reaches that with about 2,000 subscribers. So the load depends on the relays, and not on the audience.

## What was run

Members, a witness and the operator's relays were real processes. Everything shared five cores of a busy machine, on loopback, for 10 s. The market had 100 trades a second, except in the last row.
Waits are those of the listed relays that really follow the feed, in ms. One proof of each batch was checked.

| Listed relays; the operator's | Roots a second | A nonce's proof: p50; p99 | An epoch: p50; p99 | Cores of the busiest member; operator's relay |
|---|---|---|---|---|
| 264; 11 | 25,600 | 101; 167 | 29; 54 | 0.31; 0.18 |
| The same | 25,400 | 108; 182 | 39; 80 | 0.36; 0.19 |
| The same | 24,200 | 112; 198 | 37; 75 | 0.36; 0.19 |
| 264; none | 26,000 | 90; 149 | 14; 33 | 0.60 |
| 500; none | 49,900 | 109; 191 | 24; 62 | 0.84 |
| 8; 1, at 400,000 trades a second | 800 | 136; 225 | 62; 316 | 0.71; 0.20 |

When each real follower's 19,000 subscribers handed in a nonce within one second, the p99 was 174, 246 and 176 ms in the first three rows.
The last row filled its cores, so read only its costs.

What remains is the feed's bandwidth, which this does not test. An operator's relay with 24 listed relays sends 264 Mbit/s by arithmetic, and three times that in a burst.

## What failed, and wrong guesses

- **All 264 as real followers** need about six cores, and never became ready on five. So all but a few are stand-ins, which keep a link to every upstream and send roots, and take no epochs.
  With 66 real followers directly on the members, one run had epochs 1.8 s late at p99. That was not traced.
- **Stand-ins that skipped the ticks that they had missed** offered only half of the load. The report now prints what was offered.
- **I expected 500 relays directly on the members to fail,** since they send 5,000 roots in an epoch that holds 4,096. But members combine roots too.
