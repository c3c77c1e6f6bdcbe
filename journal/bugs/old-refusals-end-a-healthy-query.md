# Passing refusals added up, and ended a healthy query

- **Found by** an independent model tester of the known issues.
- **How it showed.** One relay's web server answered 403 for 10 s, and the other's did 40 s later. An hourly query ended with "every relay refused", while its neighbour went on.
- **Cause.** Only an update cleared a query's refusals, and an hourly query seldom has one.
- **Fix.** Refusals are also forgotten when their search ends, or when a query that was set aside is taken back.
- **Test.** `refusals_of_different_times_do_not_add_up_to_an_end` in sim/tests/subscriber/neighbours.rs, which failed by stream.
- **Cost.** None.
