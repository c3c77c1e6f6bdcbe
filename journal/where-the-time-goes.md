# Where the time goes at full size

**Problem.** The next speed work should be chosen from a run of the whole job, and release 0.5.0 has never been run with 2 million subscribers. One machine cannot hold even [a tenth](a-tenth.md).

The questions for separate machines are these.

1. With 2 million subscribers of `scale.toml`, which part of a result's wait is computing, sending, disk and waiting, and which machines are last?
2. Why did [a cut of a share of the subscribers](a-million.md#the-harder-crowd) hit nobody there? A few machines are enough for that one.
