# A killed witness could not replay to the epochs that it had confirmed

**Found by** an independent model tester of the whole system, with 40,000 quiet symbols and `--keep-trades 10s`. `recover` waited for ever, and giving the witness up lost 300 acknowledged trades that lay on its disk.

**Cause.** A large checkpoint is stored only when replaying would cost as much, which is once in a page for each 1,310 symbols of a quiet market. The trades since then had expired, so the replay stopped at the old checkpoint.

**Fix.** A checkpoint is also stored once half of the trades' retention has passed since the last.

**Not chosen.** Keeping every file since the stored checkpoint. On a full disk no checkpoint can be stored, so nothing would expire to make room.

**Test.** `a_killed_node_of_a_wide_and_quiet_market_replays_to_its_end_whatever_has_expired` in the forest's `storage.rs`, which failed without the fix. The tester's script passes.

**Cost.** More checkpoints are written where the retention is short for so many symbols. With the default retention that is from about 900,000 symbols on.

**What stays.** The margin is half of the retention, so a sync that takes longer than that opens the same hole until it ends.
