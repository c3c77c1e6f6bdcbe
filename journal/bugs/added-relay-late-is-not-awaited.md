# A relay that was listed after the backup was not awaited

**Found by** an independent model tester of the fix in restore-while-relays-silent.md. The only relay on the backup's list had lost its disk too, and started with the newest `feed.toml`. The added relay was silent for 12 s, and its trades were signed away.

**Cause.** `feed.toml` had the list without its signature, so a relay that started from it could not pass it on.

**Fix.** `relays add` and `remove` write `list_signature` too, and a node starts from the newer of its stored list and its file's. `restore` prints the relays that the backup names.

**Test.** `restores::a_relay_that_was_listed_after_the_backup_is_awaited_although_the_others_have_lost_their_disks` in the command's suite.

**Still open.** See stale-relay-ends-hearing.md. **Cost.** One more line in `feed.toml`, which earlier releases ignore.
