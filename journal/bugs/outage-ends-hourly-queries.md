# A long outage of the exchange ended connected subscribers' queries

- **Found by** an independent model tester of the core.
- **Cause.** The exchange signs an outage's empty epochs at thousands a second. Nodes counted them towards the retention, so the last trades expired before their result had been served.
- **Fix.** Such pages do not count (`forest/src/outages.rs`): those without trades that come at over twice their pace, or in a jump. The market's peaks say how many a jump has.
  - The folder remembers them. An outage is stored with no end until it is over, before its first file, so no crash leaves files that the record does not cover.
  - Members with `retention_s` keep such files and hand them out, but never count them as missing. Each finds outages by its own clock, and replacements and backups rest on members agreeing what is due.
  - Short of room, a node gives up the oldest of what it spares, a sixteenth at a time, and never cuts its retention for it.
  - A page is proven by the next, so a relay fetched an outage's 27,000 a day one a round trip. After a small page it now calls for 128 at once, which any release answers.
- **Test.** `forest/tests/disks.rs`, `relay/tests/relay/waits.rs`, `relay/src/disk.rs`, `exchange/tests/exchange/gaps.rs` and `feed/tests/network/waits.rs`.
- **Not taken.** Keeping history for the retention in elapsed time. A relay that was itself cut off from a busy feed for hours would then fetch all of those hours.
  Counting only pages with trades needs no clock and no record, but a feed with a trade a day would then keep years of empty files.
- **What failed.** The writer expires as of an older view than the newest, and at first dropped an outage that reached past its view. The test showed it.
  And a whole jump was first spared if it had few trades. An independent model tester found that a relay which had been stopped then fetched all of its absence, passed `--max-disk`, and cut its retention for it.
  The first fix was in memory, on relays only, for jumps of up to 4 days, and dropped all that it spared at `--max-disk`.
  And a jump's empty pages were taken to be its first, so a relay that had gone down well before the outage spared too little, as another independent model tester showed.
  The market's peaks now place them, and within a peak they count as its last.
  That tester also showed that a restore or a damaged record forgot the outage, so the trades files now stand in for the record. And that a relay which restarted at `--max-disk` fetched old summaries again,
  in place of the spared trades. Until the outage's trades files have expired, it now keeps what it holds and as much more as fits.
  At first it kept no more than it held. Another model tester showed that a relay on a young feed then deleted trades with 40% of its room free.
- **Cost.** A restore reads the start of each trades file within `retention_s`. A relay that was away over a quiet spell may take it for later than it was, and fetch that much more history. After an outage a relay fetches its empty pages, at up to 400 files a second. So does one that was itself away from a quiet feed. Members delete trades later by the outage's length.
