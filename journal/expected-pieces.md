# Making shared pieces before they are asked for

**Problem.** The live threads' own code took a quarter of a relay that served 18,000 subscribers of `audience.toml`, although [steps and updates were shared](cohorts.md).
A profile showed why. A run of 32 pieces was made only after 8 steps, and then 16 updates, had been made singly, and that began again in every epoch. With 5,000 symbols, a run of alerts had about 55 askers.
So nearly half of them paid the full price, and the run was made as well. This is probably also the rise on small crowds that [an earlier entry](browser-cost.md) left unexplained.

## How it was measured

`cargo run --release --example proofs -- serve workloads/audience.toml 18000` runs the live code without sockets, and now times what is made ahead too. About 0.7 µs of each figure is the example's own counting.
The machine was shared, and two copies of one build differed by up to 40%. Each column is one run with its builds side by side, in µs a subscriber-second.

| Build | | | | Of which made ahead |
|---|---|---|---|---|
| Before | 19.1 | 16.3 | 17.6 | |
| Runs that have paid for themselves are *expected* by the next 23 views, which make them at once | 16.3 | 15.6 | | 5.7, 5.3 |
| A step of several epochs reuses the links of the step before, and fetching ahead is one pass (3888c3fe) | | 14.8 | | 5.1 |
| No cohorts. The flat copy notes in which epochs each node changed (6316daa6) | | | 13.0 | 2.8 |

The last build ran beside the first in two more rounds, two copies of each. It took 7.4, 9.0, 8.9 and 11.3, against 14.4, 11.8, 11.7 and 13.0.

| Other crowds | Before | After |
|---|---|---|
| 2,000 of `audience.toml` | 22.9 | 17.9 |
| 40,000 of the standard mix | 3.9, 7.9, 6.4 | **4.5**, 3.9, 5.4 |
| 15,000 of `desks.toml` | 27.4, 26.1, 20.0 | 27.4, 21.1, 17.4 |

On the last two the gain is within the noise.

## What was learnt

- **Expecting alone gained little.** I had put all of an epoch's pieces at 1 or 2 ms, and they took 10. The work had moved and hardly shrunk.
- **Cohorts cost what they saved.** A lane's whole update took about as long to make as to prove singly, and had 1.7 members. Now one lane's update is written straight from its step.
  A quiet lane's siblings used to be compared with those of the older directory through a hash table. Sixteen bits for each node now say whether it has changed.
- **The same bits spare most leaves.** If a leaf changed in neither the newest epoch nor the one that has just left a step, the step is the one from the view before.
- **The bounds of a reused step only widen,** which would send a filter to the slow path for good. So one view in 32 makes each run afresh.

## Where the pieces are made

They are made on the thread that has just rebuilt the epoch, before the live threads wake. No live thread then finds a run missing when it fetches ahead. The price is that every update waits for them, which took 2.4 to 3.7 ms in the last four runs above.
Making them at the first request instead was not built.

As first built, that was open to abuse: a few long lists with different steps could have had 64 kinds of step made for every lane in every epoch, at the feed's priority.
Now a run must have been asked for in two views in a row, and a view makes at most 640 runs ahead, the busiest places first (b975bfdf). The others are made on demand, as before.

## The check

`forest/tests/steps.rs` compares every update with the one that is proven without sharing, byte for byte. I planted five faults, in the reused links, the held siblings, new ticks, moved places and amendments, and it failed with each.
