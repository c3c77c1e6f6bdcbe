# A member is not ready although the feed moves, which stays

**Found by** a model that read the code. A member returns from a crash and reaches only the leader, or is upgraded beside a leader of 0.3.0 while the third member is down.

**Cause.** A run is proven only by a majority's own reports, or by the witnesses. The leader has a proven majority without this member, so it asks no witness.

**Why it stays.** Operators stop the next member when `/readyz` passes. If this member passed while its run is unproven, that stop would cause a start from cold.
The leader could pass on the reports that it got after the member had caught up. That changes the rule which guards against rolled-back disks, and has not been built.

**Test.** `outsiders::known_issue_a_member_that_reaches_only_the_leader_is_ready_after_a_crash` in the exchange's suite is expected to fail.
