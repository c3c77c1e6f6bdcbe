# A removed relay of the operator's kept its rank

**Found by** an independent model tester of the operator's tools.

**Cause.** Such a relay is on no list, so its certificate alone gave it the rank, and nothing withdrew that.

**Fix.** Removing it, or declining or moving the archive, issues newer credentials for its address, shows them to the members and upstreams, and throws them away.

**Test.** `status::credentials::a_removed_relay_of_the_operators_is_a_stranger` in the commands' suite.

**A member that was down** missed those credentials. Each member now voids all that are older than a removal in the record of own relays, which it gets from the others. The test is `doubts::custody::a_member_that_was_down_voids_the_credentials_of_a_removed_witness`.
