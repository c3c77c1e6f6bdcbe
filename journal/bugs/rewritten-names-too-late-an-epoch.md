# After a history was taken back, `rewritten` named too late an epoch

**Found by** an independent model tester of backups and restores. A running subscriber kept 69 false results, and a stored cursor was not told at all.

**Cause.** A timeline's key says where the exchange's own history branched. The subscriber had followed a rollback that left it earlier, and dropped the stint that showed this.

**Fix.** The subscriber keeps its stint across a timeline, and compares it with the new history's. Recordings are replayed by the earlier rule, since those of 0.4.0 lack the stamps.

**Test.** `forks::one_who_followed_a_rollback_is_told_from_its_branch_when_the_other_history_is_taken_back`. One row of `a_stint_that_a_stolen_key_has_signed_is_given_up_for_any_later_key` expected no notice for the forged result, and now expects one.

**Cost.** A subscriber that has followed two lost stints gets a second notice, with no epoch.
