# A removed relay of the operator's kept its rank

**Found by** an independent model tester of the operator's tools.

**Cause.** Such a relay is on no list, so its certificate alone gave it the rank, and nothing withdrew that.

**Fix.** Removing it, or declining or moving the archive, issues newer credentials for its address, shows them to the members and upstreams, and throws them away.

**Test.** `status::credentials::a_removed_relay_of_the_operators_is_a_stranger` in the commands' suite.
