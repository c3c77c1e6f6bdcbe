# `keys rotate` on a machine with a slow clock halted the feed

**Found by** an independent model tester of the operator's tools, with the operator's clock over 400 days behind. The command printed "for up to 400 days", and the key lasted one epoch.

**Cause.** The key's end came from the local clock.

**Fix.** It counts from the leader's newest epoch. Only while the feed stands still does the local clock count, and then only if it is later.

**Test.** `operations::a_key_lasts_from_the_feeds_time_and_not_the_operators`. **Cost.** None.
