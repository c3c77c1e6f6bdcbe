# Relays that answered and then withheld halved a search's pace

- **Found by** an independent model tester of the whole system.
- **How it showed.** Passing 20 of them took 8.4 s, against 4.6 s for silent ones.
- **Cause.** Each was owed a Bye, which was paid from the steps' budget.
- **Fix.** A silent trial is forgotten without one, and its lease runs out after 10 s.
- **Test.** `relays_that_answer_and_then_withhold_do_not_slow_the_search` in sim/tests/subscriber/exits.rs.
- **Cost.** Such a lease lasts for up to 15 s, and for 70 s at an older relay. It is sent nothing. At first it kept its seat meanwhile, and an independent model tester showed joiners refused for that. A spent trial now makes room when seats run out (`spent_trials_give_up_their_seats`). The quicker search also [kept a short shared queue full](broken-trains-keep-a-short-queue-full.md), which is fixed.
