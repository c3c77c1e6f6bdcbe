# Two relays of a site waited for each other's word on an expired file

**Found by** repeated runs of the feed's tests. In one of four, `waits::so_it_is_at_a_site_whose_relays_name_themselves_and_each_other` never saw a relay call an expired file gone. A query there would wait in place of being refused. No answer was wrong.

**What failed.** The test then passed 2,079 runs alone, and 203 beside other tests. A loop of its scene within one process, four at once on two cores, showed it in 2 of 600 rounds. Both relays then reported no depth.

**Cause.** Each relay can choose the other as its upstream once both have the newest epoch. A late epoch would move them, but the feed stood still. With no depth, each took the other's `Missing` for a fetch in progress, and the head's `Expired` was no majority.

**Fix.** If neither has a depth, and another upstream whose word counts has one, the sibling's `Missing` counts for nothing. The loop then passed 2,400 rounds of 2,400.

**Test.** `and_at_a_relay_that_follows_a_sibling_with_no_way_to_the_exchange`, which failed 3 of 3 runs without the fix and passed 30 of 30 with it. Its first draft demanded the same of a relay that follows the head. That one rightly waits, since the sibling's upstream may return with the file.

**Cost.** One more call to each upstream for each try in that state. A relay in that state can refuse a query for a file that its cut-off sibling would have fetched later.
