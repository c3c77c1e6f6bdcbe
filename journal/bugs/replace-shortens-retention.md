# Replacing a dead member shortened the retention

**Found by** an independent model tester of the operator's tools. The one member that kept all trades was replaced by one that kept 30 s.

**Cause.** `prepare` and `replace` looked only at the members that answered, and `--lost` made no check.

**Fix.** Members report the retention that each other member last told them. A member whose retention nobody remembers is taken to keep all history, unless `--lost` is given.

**Test.** `gaps::the_successor_of_a_dead_member_keeps_as_much_as_that_did` in the exchange's suite.
