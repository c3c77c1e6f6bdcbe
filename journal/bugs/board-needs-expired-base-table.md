# A board within the kept history was refused in a quiet market

- **Found by** three independent model testers, of proofs, relays and history.
- **Cause.** A table is rebuilt from the last page that stored one whole, up to 63 pages back, and expiry took no heed of that.
- **Fix.** Page files are kept, and fetched, back to the base of the oldest page within the retention. Until that page is at hand, none that could be its base is deleted.
- **Test.** `core/tests/proofs/retention.rs`, with a quiet market, for a relay that follows and one that is new. `forest/tests/storage.rs` now counts 36 more files in an idle feed.
- **What failed.** The first version also fetched every page that could be the base. An existing test showed that a new relay then passed `--max-disk`.
- **Not taken.** A flat margin of 64 pages would be 200 s of a busy market's summaries beyond `--max-disk`. A busy market stores a table in nearly every page, and so keeps no more than before.
- **Cost.** Up to 63 small files.
