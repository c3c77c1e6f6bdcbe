# A long outage of the exchange ended connected subscribers' queries

- **Found by** an independent model tester of the core.
- **Cause.** The exchange signs an outage's empty epochs at thousands a second. Relays counted them towards the retention, so the last trades expired before their result had been served.
- **Fix.** Such pages do not count (`forest/src/outages.rs`): those without trades that come at over twice their pace, or in a jump of at most 4 days. The market's peaks say how many a jump has.
- **Test.** `forest/tests/disks.rs` and `relay/tests/relay/waits.rs`.
- **Not taken.** Keeping history for the retention in elapsed time. A relay that was itself cut off from a busy feed for hours would then fetch all of those hours.
- **What failed.** The writer expires as of an older view than the newest, and at first dropped an outage that reached past its view. The test showed it.
  And a whole jump was first spared if it had few trades. An independent model tester found that a relay which had been stopped then fetched all of its absence, passed `--max-disk`, and cut its retention for it.
  The limit now ends the sparing before it shortens anything, and is otherwise not adjusted until the outage's trades files have expired.
- **Cost.** After an outage a relay fetches its empty pages. So does one that was itself away from a quiet feed. A board needs the pages of the whole outage, which come one a round trip. This is in memory only, and an exchange's own `retention_s` is unchanged.
