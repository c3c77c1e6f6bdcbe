# A relay that held nonces kept subscribers stale beside an honest one

- **Found by** running a failed seed of `relays_that_hold_nonces_make_nobody_stale` for ten minutes: two of 60 subscribers were stale for the last five.
- **How it showed.** With two simulated relays, of which the nearer held nonces for 3 s, some subscribers were still stale after two minutes. No result was wrong or falsely fresh.
- **Cause.** Without a good bound every query looks overdue, so a search asks for it along with the nonce. The honest relay's update came first, was no better than home's, and had it dismissed. Its answer to the nonce came an epoch later, to nobody.
- **Fix.** While there is no bound, or one that is over a second loose, such a relay is kept for its answer, and becomes home by it. The same subscribers are fresh within 2 s, or 19 s by datagram at a round trip of 400 ms, where most slow cookies go unanswered.
- **Test.** `a_farther_relay_is_heard_out_when_home_holds_nonces` in sim/tests/subscriber/freshness.rs.
- **Tried.** Keeping it only when there was no bound at all left the case of two relays as it was.
- **Cost.** Such a subscriber keeps each relay that it asks for up to 5 s. With one honest relay in 60, by stream, a round of the list can still outlast a bound, and some are stale for up to a minute.
