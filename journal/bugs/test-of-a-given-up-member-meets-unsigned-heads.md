# The test of a member that was given up met heads that nobody had signed

**Found by** repeated runs of the newest tests on busy cores. `not_even_beside_a_relay_that_has_fewer_epochs_of_the_present_one` said that two epochs were signed two ways, by the keys 1024 and 1.

**Cause.** The test's judge was wrong. The test gives a history up, and later starts a member whose log still holds it. The judge lets that log pass the heads that it has seen replaced. But the members are killed while the feed moves, so the log can record an epoch or two that none had signed yet. They are part of the history that was given up, and the judge had never seen them.

**Fix.** The test tells the judge which epochs had ended at the kill and were not signed. The first head that the earlier timeline shows for one of those counts as lost too. A second head for it still fails the test, and so does a later epoch, or a return to the earlier timeline. A first version took any replaced epoch, which a reader found to be weaker.

**Check.** With the last three heads hidden from the judge at the kill, the test failed in the same way before the change, and passed after it.
