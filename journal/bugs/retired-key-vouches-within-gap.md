# A restore takes pages within a gap on the word of a key that was retired since the backup

**Found by** reading `clearance::take_from_within_gaps`. Only a stale relay's own checkpoint proves such pages, and any key from the backup's on is accepted. `rebuilding.rs` and `salvage.rs` trust the same keys where their files never reach the chain.
So a listed relay with a stolen key can fill a gap with false files, in the place of another relay's true ones. No subscriber accepts them, since the newest head does not prove them.

**Still open** (`doubts::but_not_if_their_key_was_retired_since`, expected to fail). Retirement is written only in `feed.toml`, which no node reads. Accepting only the newest key would drop true trades after every plain rotation, which is worse.

**Tried and dropped.** The root key signed the lowest serial, members and relays kept that among the revocations, and a restore trusted no key below it. That took ten lines, and made the expected failure pass.
But the files in that test are true ones: all three members gave up five acknowledged trades that a running relay held. So it turns false files that nobody accepts, which take a stolen key and a listed relay that lies,
into lost trades after any `--retire`, which take neither.

No rule can keep the true files and refuse the false. Their only ties to the rest are the heads on either side, which the gap has taken, and a signature that the thief can make too.
The root key could sign every so many heads of the retired key, but each proves only the epochs before it, so a stale relay's last trades would still be lost.

**A history that was given up** does the same with no theft, if a listed relay that holds it was not erased, and the backup is from before the key that gave it up. One of its files also keeps out the true trades of the page before, which do not lead to it.
`known_issue_another_history_under_that_key_keeps_no_true_trades_out` in the forest shows that, and is expected to fail. Both histories lead on from the backup under one key, so nothing in a gap tells them apart.
`tests/model/salvage.rs` tries every holding of two relays: the rule keeps all true files and no false ones under an earlier key, and each stricter rule that it tries loses true ones.
