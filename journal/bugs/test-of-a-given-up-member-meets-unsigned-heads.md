# The test of a member that was given up met heads that nobody had signed

**Found by** repeated runs of the newest tests on busy cores. `not_even_beside_a_relay_that_has_fewer_epochs_of_the_present_one` said that two epochs were signed two ways, by the keys 1024 and 1.

**Cause.** The test's judge was wrong. The test gives a history up, and later starts a member whose log still holds it. The judge lets that log pass the heads that it has seen replaced. But the members are killed while the feed moves, so the log can record an epoch or two that none had signed yet. They are part of the history that was given up, and the judge had never seen them.

**Fix.** Where a test allows such a replay, the first head that an earlier timeline shows for a replaced epoch counts as lost too. A second head for that epoch still fails the test, and so does a return to the earlier timeline.

**Check.** With the last three heads hidden from the judge at the kill, the test failed in the same way before the change, and passed after it.
