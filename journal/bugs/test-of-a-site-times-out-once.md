# The test of a site's expired files timed out once

**Open.** The cause is not known, so it may be the product's.

**Found by** repeated runs of the feed's tests beside the exchange's. In one of four, `waits::so_it_is_at_a_site_whose_relays_name_themselves_and_each_other` waited 60 s for a relay to call an expired file gone. The failure does not say which relay or which file. A relay in that state would let a query wait in place of refusing it, and would give no wrong answer.

**Tried.** It passed 2,079 runs alone on overloaded cores, and 203 runs beside the quick tests of three modules.

**Where to look.** `weigh_missing` takes a sibling's denial for pending while either relay has no depth, and this test's feed stands still, so nothing would move a relay that follows nobody. That is a guess.
