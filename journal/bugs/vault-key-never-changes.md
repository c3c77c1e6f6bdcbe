# A replaced member's `node.toml` opened the signing keys in later backups

**Found by** reading. Every key in the log was encrypted under one `vault_key`, which `init` makes. A replaced member cannot read the log any more, but its file and any later backup or data folder together gave the current signing key.

**Fix.** Once a member has been replaced, `keys rotate` encrypts a copy for each present member, under a key that the member derives from its TLS key and tells the command (`vault.rs`, `keys.rs`). So no existing `node.toml` changes.
One more copy is for nodes that join later. `members prepare` gives each the link of a hash chain that stands for its number, which leads to lower numbers only, and the copy is under the link of the first unused number.
`restore` now refuses a `node.toml` that does not open the backup's keys. A feed that has replaced no member stores what it did before.

**Test.** `backups::the_file_of_a_replaced_member_opens_no_later_key_in_a_backup`. As an expected failure it put the old `vault_key` into a new member's file, which now has other keys too. So it restores with the
replaced members' own files, of a founder and of one that had joined, and also checks that those who stay and one who joins afterwards have the key. It fails without the fix.

An independent model tester of the fix found two faults. After a restore from before the replacement, the command took the log's word that nobody was replaced, and did not warn; it now compares `operator.toml`'s members (`restores::a_rotation_warns_if_the_exchange_has_forgotten_a_replacement`).
And `members replace` hung for a spare that could not open the key; it now refuses that first (`backups::a_spare_that_cannot_open_the_key_is_refused_at_once`).

**Not chosen.** A new vault key must reach every `node.toml` and every copy of those, and a stale one would make a backup useless. Leaving the key out of backups would make every restore wait for `keys rotate`.

**Still open** (`backups::nor_if_a_member_is_down_at_the_rotation`, expected to fail). A member that is down cannot tell its key, and would stop at one that it cannot open. So the command then uses the vault key, and warns.
Refusing would let a key run out, or keep a leaked one in use, while a member is down.

**Cost.** 48 bytes a member in the snapshot. A node that is prepared and has not joined must be prepared again if 0.2.0 did that, or if one with a higher number has joined before a rotation.
