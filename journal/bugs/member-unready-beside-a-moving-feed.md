# A member was not ready although the feed moved

**Found by** a model that read the code. A member returns from a crash and reaches only the leader, or is upgraded beside a leader of 0.3.0 while the third member is down.

**Cause.** A run was proven only by a majority's own reports, or by the witnesses. The leader has a proven majority without this member, so it asks no witness.

**Fix.** The log already carries that majority's word, since only its heads are recorded. So a run is also proven once the log has recorded an epoch that was still open when the run had caught up, and has then closed and recorded another.

**A wrong guess.** The first form took the first such record as proof. But a cold start can record an epoch on one relay's word, and that would have spared the other witnesses. `records_that_a_cold_start_may_have_made_prove_no_run` in `agreement.rs` covers this.

**Test.** `outsiders::a_member_that_reaches_only_the_leader_is_ready_after_a_crash`, which was expected to fail before. The model `witnesses` has the new step. The case with 0.3.0 was not run.

**Cost.** None.
