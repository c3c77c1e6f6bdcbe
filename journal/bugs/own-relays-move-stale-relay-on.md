# A stale relay that other relays fed deleted the trades that a restore needed

**Found by** reading, after the fix in stale-relay-fed-before-it-is-read.md. That fix only silenced the members. The operator's own relays, or another of the same site, still had the newest head, and the stale relay caught up with it as soon as it started.

**Cause.** Catching up expires a relay's oldest files, whether or not the exchange still has them.

**Fix.** Before a call for epochs or a jump that would expire a file, a relay has a nonce of its own signed (`feed/src/follow/motion.rs`). A restored exchange signs none before it has that relay's files.
The check is repeated for the checkpoint itself, since a member in doubt hands out a newer one than it announces. A relay whose upstream the restore does not hear only puts off deleting: see chained-relay-heard-too-soon.md.

**Test.** `restarts::a_stale_relay_that_another_feeds_deletes_nothing_until_the_feed_moves` in the feed's suite.

**Not chosen.** Jumping and keeping the files: the relay's old checkpoint is what proves them across a gap, and the disk would hold two retentions. Taking a rising announcement as the sign: an upstream that is itself catching up gives one too.

**Cost.** Such a relay starts to catch up about two epochs later. During an outage it stays behind, and after one it waits until the missed epochs are signed.
