# A backup older than the relays' history leaves a gap

**Found by** an independent model tester of the whole system, from a known issue: a trade that was later than the backup had expired at the only relay, and was gone for good.

**Still open, and beyond a fix.** Every member's disk is lost, the backup is older than the trade, and no relay has it. No copy exists. Only backing up more often than relays expire trades avoids it (`known-issues/backup_older_than_relays.py`).

**Fixed beside it.** A relay that had stopped within the gap did have such trades, and the restore left them there to expire, since the newest head proves nothing before a missing page.
A member in doubt now takes that relay's newest page on the proof of that relay's own signed checkpoint, which then proves the files before (`clearance::take_from_within_gaps`). It does so under the restored log's key or a later one.
At first only the newest key counted, and a second tester lost the trades by a plain rotation (stale-relay-in-gap-ignored-after-rotation). The price is that a relay with a leaked key can put false files where there would be a gap.

**Test.** `doubts::trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept`. **Cost.** None.
