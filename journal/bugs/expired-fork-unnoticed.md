# With a retention, a second history was never noticed

**Found by** an independent model tester of backups and restores. The relay that knew better returned a minute after a rollback, and the feed went on.

**Cause.** A head whose epoch the members had deleted counted as agreeing.

**Fix.** Every epoch that was signed twice lies within a stop. For a deleted epoch within a stop, the leader fetches the relay's newest page and compares the two lists of stints, which never expire. A relay that hands nothing over halts nothing.

**Test.** `doubts::histories::a_second_history_halts_the_feed_after_its_epochs_have_expired`.

**Cost.** The leader verifies one page for each such head.
