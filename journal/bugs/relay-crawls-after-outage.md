# After an outage, a relay replayed all of it

**Found by** an independent model tester of the whole system. After an outage of 4,000 s, up to 13 of 30 relays were over 23,000 epochs behind, and gained about 400 a second.

**Cause.** A relay holds back a checkpoint that would make files expire until the feed moves. The whole outage was signed meanwhile. The relay then jumped to that checkpoint, and took its distance for the best that any checkpoint could do.

**Fix.** A checkpoint that was held back for over 640 epochs is dropped, and another is fetched.

**Test.** `waits::a_checkpoint_that_has_grown_old_while_the_feed_stood_still_is_not_replayed_from` in the feed's suite.
