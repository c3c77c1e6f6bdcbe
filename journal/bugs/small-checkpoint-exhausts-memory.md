# A checkpoint of 4 kB exhausted the memory of a recovering leader

**Found by** an independent model tester of lying relays. It claimed 120 million rows, at one byte each.

**Cause.** Rows were allocated before their count was compared with the signed count of lanes.

**Fix.** Rows and bars are limited by the signed count of lanes, and logs and stints are limited too. The two places that unpacked a whole trades file from a relay now check one signed epoch at a time.

**Test.** `a_checkpoint_gets_no_more_rows_or_bars_than_it_has_lanes` in the forest.
