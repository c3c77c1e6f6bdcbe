# A leader that publishers could not reach kept the lead

**Found by** an independent model tester of the whole system. No trade was taken for 60 s, although the publisher reached both other members.

**Cause.** Only rows that reached the leader late could move the lead.

**Fix.** Each member notes which publishers wait for an answer from it. If one has waited at a follower for 5 s, and the leader has had no request of that publisher's meanwhile, the leader hands over to that follower. Publishers need no change.

**Test.** `outsiders::the_lead_goes_to_a_member_that_a_publisher_can_reach` in the exchange's suite, and the test in `consensus/reach.rs`.

**Cost.** A publisher that calls only followers can move the lead. Each node gives way for this cause at most once a minute. Two machines that share a publisher's file count as one publisher.
