# One `query()` after another went round the relays, frozen ones too

- **Found by** an independent model tester, as a lead, and reproduced in the simulation.
- **How it showed.** With one relay of three frozen, every second call took 770 ms in place of 30. Each call also reported `switched`, with no reason.
- **Cause.** A client with no query drops its relay. A search with no home passes over the last one, which it takes to have failed.
- **Fix.** A relay that served until no query was left is asked first, unless it was to be left or another is preferred. It must serve again to keep that place, so calls that time out early do not stick to it.
- **Tests.** `one_query_after_another_goes_to_the_relay_that_answered_the_last` and the one after it, in sim/tests/subscriber/failover.rs.
