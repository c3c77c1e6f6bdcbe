# An erased witness hid a rollback

**Found by** an independent model tester of the wait for witnesses. The members were rolled back while the only witness of a trade lost its disk. They signed over the trade, and nobody was asked.

**Cause.** A new folder counted as an answer if every relay answered and another witness had kept its folder. That was meant to keep one new disk from halting a restart, on the ground that waiting could show nothing more.
But the folder may be empty only because a volume was not mounted, and the operator may still have the members' newer disks.

**Fix.** A new folder counts as silent wherever the former one may have confirmed a trade, until the operator answers for it.

**Tests.** `doubts::custody::a_witness_with_a_new_folder_confirms_no_cold_start_until_the_operator_vouches` and the scene `erased_witness_hides_a_rollback`, which both failed before. The scene now also requires the member to name that witness.

**Cost.** A witness that gets a new disk during a cold start halts the feed until the operator acts. The members see the same as in the bug. `status` names such a witness, and the audit now acts as the operator in that case.

**A fix left to try,** for that cost. A model that attacked this argument noted that it holds only because one witness's sync acknowledges a trade. If two of three had to, a cold start could pass one new folder.
