# Two replacements at once retired a new node for good

**Found by** an independent model tester of the operator's tools.

**Cause.** Admitting a node removed any other that had yet to get its vote, as one that had been abandoned.

**Fix.** The leader admits one node at a time, and gives another up only if it does not answer. The second command waits for 15 s, and is then refused with the remedy. A command whose node was given up says so at once.

**Test.** `outsiders::two_replacements_at_once_can_both_be_finished` in the exchange's suite.

**Cost.** To abandon a new node, the operator must now stop it.
