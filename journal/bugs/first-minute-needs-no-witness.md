# A rollback in a feed's first minute signed over trades

**Found by** an independent model tester of the known issues. The exchange signed over 14 trades that the stopped archive held.

**Cause.** Every start in the first minute was spared its witnesses, so that a new feed could start before its relays.

**Fix.** Only a log that has signed nothing is spared.

**Test.** `doubts::witnesses::a_feed_that_has_signed_needs_its_witnesses_in_its_first_minute`.

**Cost.** A cold start in the first minute waits as any other does. Folders that come straight from `init` can still be deployed twice within that minute.
- **Other tests.** The scene `reader_of_the_other_history` and `a_backup_of_a_forked_exchange_leaves_the_earlier_one_as_it_is` made their second history through this bug. Each now has three relays, of which two lose their disks, and keeps its assertions.
