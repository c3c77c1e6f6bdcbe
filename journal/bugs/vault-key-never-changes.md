# A replaced member's `node.toml` opens the signing keys in later backups

**Found by** reading. Every key in the log is encrypted under one `vault_key`, which `init` makes. A replaced member cannot read the log any more, but its file and any later backup or data folder together give the current signing key.

**Still open** (`backups::the_file_of_a_replaced_member_opens_no_later_key_in_a_backup`, expected to fail). A new vault key must reach every `node.toml` and every copy of those that a restore will use, and a stale one would make a backup useless.
That is a new procedure, so the manual says to guard backups after a leak.
