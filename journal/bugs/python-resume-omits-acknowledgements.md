# Rows in flight at a kill were acknowledged in neither run

An independent model tester of known issues showed it. 70 to 170 rows were signed, and the application never learnt their `seq`.

**Cause.** A resumed `Publisher` asked for no earlier acknowledgement.

**Fix.** It asks for all that the exchange keeps, and returns them once the published rows have been compared or skipped.

**Test.** `test_a_resumed_run_gets_the_acknowledgements_that_a_killed_one_missed`.

**Cost.** An application gets some acknowledgements in both runs, and must store them by row.
