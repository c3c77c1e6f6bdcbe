# A subscriber that kept changing a query stopped searching

- **Found by** an independent model tester of the whole system, under load with faults. 0.2.0 does the same.
- **How it showed.** A client swapped one query every 0.7 s. After its stream was cut for 25 s, a standing query got no result beside three ready relays until the changes stopped. Nor did it fail over.
- **Cause.** Once a search has gone round twice, all unprompted packets are taken from its purse, which gains 0.8 a second. Changes did not wait for the purse, so they ran it into ever deeper debt, and no step was paid for.
- **Fix.** Changes count only against the budget of 4 packets a second.
- **Not chosen.** A floor under the debt. Each change would still take the token that a step was waiting for.
- **Test.** `a_subscriber_that_keeps_changing_one_query_gets_another_back_after_its_stream_was_cut` in sim/tests/subscriber/exits.rs.
- **Still open.** Over 4 changes a second take the whole budget, so a failover takes 2.4 to 3.4 s, as a second tester showed. Letting steps go first was not tried, since it reorders every subscriber's timers.
  `a_subscriber_that_changes_a_query_five_times_a_second_fails_over_in_time` in known_issues.rs expects that failure.
- **Cost.** Such a subscriber sends 0.8 packets a second more during a long outage.
