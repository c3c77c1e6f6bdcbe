# A publisher's burst can move the lead to an equal line, which stays

**Found by** the model that built [the trials](../narrow-leader.md).

**The runs that look alike.** In one, the leader's line carries 2 MB/s and another member's 8. In the other the lines are equal, and the publisher's old connection is slow to grow.
Through a whole trial the leader sees the same two rates, and a publisher that feigns can keep them so for ever.

**Why it stays.** A second trial, against the leader, would tell the honest cases apart. It would delay every needed hand-over by up to 1.5 s while trades are already late, to save a needless one that loses nothing. It was not built.

**Test.** `known_issue_it_stays_if_a_new_connection_to_the_leader_would_be_as_fast` in `consensus/trials.rs`.
