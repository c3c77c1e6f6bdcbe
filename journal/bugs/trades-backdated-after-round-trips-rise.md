# Trades were stamped before they were sent

Found by an independent model tester of the exchange. With all clocks right, round trips between members rose from 140 to 200 ms, and every trade then bore a time 94 to 99 ms before it was written.

**Cause.** A trade was stamped with the time that a majority had *reached*, which is a lower bound. It was right only when the readings vouched for the leader's own clock, and they did so only
within 50 ms of the shortest round trip ever seen. A leader with a slow clock backdated trades for the same reason.

**Fix.** A trade is stamped with the upper bound, as nonces were already: the earliest time that a majority had not passed when it arrived. It waits for the epoch that holds that time.
Only the last second's readings count, and a newer one that contradicts them displaces them.

**Tests.** `clocks::nor_after_the_round_trips_rise` and `nor_by_a_leader_whose_own_clock_is_slow` both failed before.

**Not taken.** Forgetting the shortest round trip alone cures the first test. It leaves a leader that is slow by less than a round trip, which no reading can expose, backdating by that much.

**Cost.** Stamps are later than the arrival by up to half a round trip between members. [The wait for them](trades-backdated-after-a-pause.md) costs more.
