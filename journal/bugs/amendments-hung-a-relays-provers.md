# After many amendments, a few queries left a relay unable to start any other

- **Found by** an independent model tester of amendments.
- **How it showed.** After 240,000 busts across 4,000 symbols, eight boards of an earlier interval kept every prover busy for minutes, also after their clients had left.
- **Cause.** Each lane walked its own log through the later pages, and reading a page decoded the notices of all its lanes. Once those passed the cache, every lane decoded every page again. Nothing stopped a proof that had begun.
- **Fix.** All logs of a walk are read together, newest page first, so each page is read once whatever the cache holds. Only the notices that are asked for are decoded. A walk also stops as soon as its job has been cancelled.
- **Test.** `the_logs_of_many_lanes_read_each_page_once_however_small_the_cache` and `a_proof_stops_once_nobody_waits_for_it` in core/tests/proofs/amendments/masses.rs.
- **Cost.** A walk holds a second copy of its logs while it writes them.
