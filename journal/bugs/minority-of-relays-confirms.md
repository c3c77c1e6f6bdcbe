# A rollback lost trades that a minority of the listed relays had confirmed

**Found by** independent model testers of the known issues and of the wait for witnesses.

**Cause.** Without two witnesses, any one relay could confirm a trade, while a cold start hears only a majority of the listed ones. Likewise a feed's first witness counted although no relay that an older image asks might know of it.

**Fix.** An acknowledgement waits for an established witness or for half of the listed relays, and any half meets any majority. The first witness is established once half have been handed its name.

**Wrong guess.** At first a listed relay had to echo that name. An independent model tester showed that one relay of 0.4.0 on a list of one then kept every witness from counting. A relay that answers and refuses now counts as told, since no wait would change it.

**Tests.** In `doubts::custody`, `without_witnesses_a_trade_waits_for_half_of_the_listed_relays`, `the_first_witness_counts_only_once_half_of_the_listed_relays_know_of_it` and `a_listed_relay_that_refuses_the_record_keeps_no_witness_from_counting`, each of which fails without its rule, and the model `custody`.
Some tests had set their scenes with an acknowledgement from a minority. They now wait for the signature, or publish before most relays are stopped. The audit lists its private relay at enough addresses to make half.

**Cost.** With no established witness running, acknowledgements stop once over half of the listed relays are down or withhold their word, and they come at the pace of the median relay. Signing goes on. On a list of one or two nothing changes.

## What stays

In each row the members have the same disks and get the same answers in both runs. The last column's scene is expected to fail.

| Going on is right | Going on loses a trade | Scene |
|---|---|---|
| Two of three relays stopped at epoch 100, and the third stopped with the members soon after | All three confirmed a later trade. Two went back with the members, or lied, and the third is silent | `rollback_without_witnesses` |
| The feed never had a witness, and all of it lost power | It got two and they confirmed a trade. The members and the listed relay went back to before that, and the witnesses are silent | `rollback_to_before_any_witness` |
| One relay is behind an address | A second joined it after the image, confirmed a trade for that address, and is silent | `known_issue_a_load_balancer_hides_no_relay_that_is_down` |
| The list has not changed, and most of it answers | A later list confirmed a trade, of which those that answer never heard | `known_issue_nor_does_a_change_of_the_list` |
| The only relay got a new disk, and the vouch is true | The vouch is false, and subscribers have seen a later key | `vouched_rollback_to_before_a_rotation` |

Telling the relays behind one address apart by an identity of their folders does not help, since the rollback erases the members' record of the second. Waiting for every listed relay would end the first row, and give each company a veto on every start.
In the last row only the root key can make a key that those subscribers accept. A vouch that spared no listed relay would end it, but `recover` would then be the only way past one dead relay of two.

**Fixes left to try.** A model that attacked this table found that rows 1, 2 and 5 hold, and that the others can be ended before the two runs arise. Neither fix was built.

- Row 3: members could pin the identity of the first folder that confirms for an address, and take no other's word there.
- Row 4: a new list could confirm trades only once half of the old one holds it.
