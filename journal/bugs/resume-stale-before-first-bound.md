# A resume or replay reported `stale` at once

- **Found by** an independent model tester who followed the guides.
- **How it showed.** The day's bars printed "a bar is late" at every start, on a healthy network.
- **Cause.** A replayed result comes sooner than the first nonce's answer. That ended the query's 2 s of grace, and with no bound it counted as overdue.
- **Fix.** The grace lasts until the client's first bound, within the same 2 s. No result is fresh before then. A bound that is lost later still makes every query stale at once.
- **Test.** `a_result_that_beats_the_first_nonce_is_stale_only_if_that_shows_it_old_or_takes_two_seconds` in core/tests/proofs/freshness.rs. Three tests of other things had the false `stale` in what they expected, and now expect none.
- **Cost.** A replay of old results is told that it is stale one nonce later.
