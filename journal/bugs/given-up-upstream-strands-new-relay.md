# A given-up upstream handed its dead history to an emptied relay

**Found by** an independent model tester of suspected faults. The relay then reported two histories, also after a restart.

**Cause.** An empty relay takes the first checkpoint, and a later timeline counted as a fork.

**Fix.** That of [the given-up archive](given-up-archive-loses-past-days.md). The upstream leaves the dead history by itself, and so does a relay that took it.

**Test.** `given_up::after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones` in the feed's suite.
