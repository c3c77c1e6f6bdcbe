# After the machine paused, trades were stamped up to 4.5 s early

Seen once by an independent model tester under load: the whole machine was paused for 4.5 s, its wall clock stepped, and 1,313 trades bore times from before they were sent.

**Cause.** Other members' readings were carried forward on the monotonic clock, which does not count such a pause. Two stale readings outvoted the leader's right clock until they were replaced.
Nonces could be dated early in the same way.

**Fix.** An arrival is dated only by readings that were asked for after it. That needs nothing of the leader's monotonic clock but that it does not run fast. While something waits, the leader asks
every 5 ms, or eight times a round trip, without waiting for earlier answers.

**Tests.** `clocks::nor_after_a_pause_that_only_the_wall_clocks_count` and `nor_after_a_pause_that_none_of_the_leaders_clocks_count` both failed before.

**First attempt.** Carrying a reading's upper bound on by the greater of the monotonic and the wall clock passed the first test. But a virtual machine that is paused stops both, and for the 100 ms until
the next reading its queued trades were early by the whole pause. Discarding readings when the two clocks part has the same hole.

**Cost.** A trade waits for a round trip between members and up to 5 ms before it is stamped, so those from an epoch's last moments go in the next. Acknowledgements are later by that on average:
by calculation about 3 ms side by side, and 210 ms at a round trip of 200. One benchmark of each build at 400,000 trades a second, on four shared cores, showed no difference (p50 89 and 90 ms, p99 150 and 146). Under load a leader sends each member 200 small questions a second, up from 10.
