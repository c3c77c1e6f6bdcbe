# One swapped disk halted the feed after a true vouch

**Found by** an independent model tester of the fix in newer-backup-breaks-member.md, which caused it. A member that had been down during a true vouch returned as another was erased. Both were in doubt, and waited for a dead relay.

**Cause.** A member that set its log aside was always put in doubt, like an empty one.

**Fix.** It has promised nothing in the new generation. So it is in doubt only while that generation has yet to sign a page, when its word could end the hearing of the relays too soon.

**Test.** `doubts::no_relay_halts_a_true_vouch_or_the_swap_of_one_disk_after_it`. **Cost.** None.
