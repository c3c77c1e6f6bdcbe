# After an interrupted replacement, a rotation stopped a sitting member

**Found by** an independent model tester of the operator's tools.

**Cause.** `members replace` records the old member as replaced before it gives its order, since a restore may forget the order. Nothing took that record back.

**Fix.** While the record names a sitting member, `status` warns and `keys rotate` refuses. The next replacement that ends takes the record back. A replaced member that a restore has brought back stays out of the file's members, so it is never mistaken for such a one.

**Test.** `outsiders::a_replacement_that_never_took_effect_costs_no_member_its_key` in the exchange's suite.

**Not chosen.** Giving that member the new key would be wrong if it is being replaced because it was broken into.
