# A long outage of the exchange ended connected subscribers' queries

- **Found by** an independent model tester of the core.
- **Cause.** The exchange signs an outage's empty epochs at thousands a second. Relays counted them towards the retention, so the last trades expired before their result had been served.
- **Fix.** Such pages do not count (`forest/src/outages.rs`): an empty one that comes at over twice its pace, or a jump over at most 4 days and 4 million trades.
- **Test.** `forest/tests/disks.rs` and `feed/tests/network/waits.rs`.
- **Not taken.** Keeping history for the retention in elapsed time. A relay that was itself cut off from a busy feed for hours would then fetch all of those hours.
- **What failed.** The writer expires as of an older view than the newest, and at first dropped an outage that reached past its view. The test showed it.
- **Cost.** After an outage a relay fetches its empty pages. So does one that was itself away from a quiet feed. This is in memory only, and an exchange's own `retention_s` is unchanged.
