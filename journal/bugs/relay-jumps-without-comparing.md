# A relay that was far behind jumped to another history

**Found by** a model developer, and admitted in the manual. If no upstream had the relay's last epoch, it went on with no comparison.

**Cause.** Only two heads of the same epoch could be compared.

**Fix.** The relay also compares its stints with the checkpoint's, which never expire. Within one timeline it keeps its own history, and reports both.

**Test.** `given_up::after_a_rollback_it_keeps_its_history_although_its_last_epoch_has_expired_upstream` in the feed's suite.

**Left.** A quick rollback under an earlier release began no stint. Only the heads show that.
