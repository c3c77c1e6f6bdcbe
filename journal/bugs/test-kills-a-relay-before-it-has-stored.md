# The test of a killed relay copied its folder too early

**Found by** a full run of the checks, in which `restarts::a_relay_that_is_killed_while_the_feed_moves_starts_where_it_was` started a relay that held nothing.

**Cause.** A relay shows an epoch first and stores it afterwards, on another thread, and confirms it only then. The test took five more epochs as proof of that. On overloaded cores it failed 2 of 96 runs, and once in two with slowed renames, each time stopping at a page's end. The case of an empty folder was not reproduced. By reading, it is the same lag at the relay that had jumped.

**Fix.** The test also waits until `head.bin` has reached the epoch, which is the relay's own word that it has stored it. The assertion is the same. It then passed 192 of 192 runs under that load.

**Cost.** The test no longer requires a relay to store an epoch within half a second, which nothing promises.
