# After the machine paused, trades were stamped up to 4.5 s early

Seen once by an independent model tester under load: the whole machine was paused for 4.5 s, its wall clock stepped, and 1,313 trades bore times from before they were sent.

**Cause.** Other members' readings were carried forward on the monotonic clock, which does not count such a pause. Two stale readings outvoted the leader's right clock until they were replaced.
Nonces could be dated early in the same way.

**Fix.** The upper bound of a reading moves on by the greater of the monotonic and the wall clock. The lower bound, which closes epochs, still follows the monotonic clock alone, so a wall clock that jumps
closes nothing. What waits for its time keeps the moment of its arrival and not a bound, so such a jump delays it only until the next reading.

**Test.** `clocks::nor_after_a_pause_that_only_the_wall_clocks_count` steps all wall clocks at once, and failed before.

**Not taken.** Discarding the readings when the two clocks part: a thread that is descheduled between the two calls looks the same, and having no time drops every publisher's connection.

**What remains.** If every clock of the leader's machine stops, nothing on it can tell, until the next readings within 100 ms and a round trip. Only a reading asked for after each trade's arrival would close that,
at one to two round trips a trade.
