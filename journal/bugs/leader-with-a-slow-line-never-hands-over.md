# A leader on a slow line signed nothing and kept the lead

Found by an independent model tester of the exchange. The leader's round trips alone rose to 280 ms, and the feed stood still beside two healthy members.

**Cause.** Clock readings of over 250 ms were dropped, so the leader had no time and proposed nothing. Hand-over looked only at the disk, signing, the processor and late commits.

**Fix.** Having no time is a cause to give way, and a member without it does not say that it keeps up. Readings count up to 300 ms, which leaves a margin above the manual's 250.
A fork or an ended key is no such cause, since every member shares it.

**Test.** `distance::a_leader_that_is_too_far_to_know_the_time_gives_way`. A first version, with the others 100 ms apart, passed without the fix, since the old lease ran out and an election followed.

**Cost.** None. With the leader's sending alone cut to 1 MB/s, at 200,000 trades a second on four busy cores, another node led after 2.0 to 2.4 s, against 1.8 to 2.4 s on 0.2.0 (five runs each).

**Left.** A line that is too narrow for the publishers, and wide enough for the compressed entries, makes no commit late. Its leader keeps the lead while publishers fall behind, as on 0.2.0: `acks --slow link --leader` had no election in three runs on each.
To the leader that looks like a publisher on a slow line of its own, for which a hand-over would gain nothing, so no fix was built. `members::a_leader_gives_way_if_its_line_is_too_narrow_only_for_publishers` was an expected failure.

**Measured again** on a release build and four busy cores, three times: `acks --slow link --leader --round-trip 0` had no election, and acknowledgements took 3.7 s, with a p99 of 7.2 to 7.3. The manual's two rows of hand-overs in 1.4 to 2.8 s were untrue, and are replaced.

**Two rules were weighed, and neither was built.** Handing over whenever a publisher's connection is full lets any publisher on a slow line cause elections. Adding that the leader's round trips have risen excludes that publisher.
But every upload that fills equal lines would still pass the lead round, and it misses a line that is narrow only towards the publishers, as in the test. Only a try shows whether another member's line is wider.

**Fixed later** by [such a try](../narrow-leader.md), which needs no election.
