# `status` missed a silent publisher that was added again

**Found by** an independent model tester of the operator's tools.

**Cause.** The time of a publisher's last trade was kept under its number, and went with that. A recovery revokes every publisher, so it had the same effect.

**Fix.** The time passes to the next publisher of the same name. It is kept in the same table, so snapshots keep their format. After a recovery it is the last trade that the restored log has.

**Test.** `a_publisher_that_is_added_again_is_silent_since_the_last_trade_of_its_name` in `ledger/mod.rs`.
