# A relay that needed over 5 s for a first proof never replaced a frozen home

- **Found by** an independent model tester of clients.
- **How it showed.** The only other relay took 6 s for a new lease's first proof. It was asked for that over 20 times in 60 s, and no result came.
- **Cause.** A candidate was given up after 5 s, however long the search had lasted.
- **Fix.** Once a query has waited 10 s, up to two silent candidates, at different relays, are kept for as long again .
- **Test.** `a_relay_that_takes_long_for_a_first_proof_replaces_a_frozen_home` in sim/tests/subscriber/progress.rs.
- **Cost.** A long search holds up to two more connections, or renews two trials every 5 s.
