# A restore takes pages within a gap on the word of a key that was retired since the backup

**Found by** reading `clearance::take_from_within_gaps`. Only a stale relay's own checkpoint proves such pages, and any key from the backup's on is accepted. `rebuilding.rs` trusts the same keys where its pages never reach the chain.
So a listed relay with a stolen key can fill a gap with false files, in the place of another relay's true ones. No subscriber accepts them, since the newest head does not prove them.

**Still open** (`doubts::but_not_if_their_key_was_retired_since`, expected to fail). Retirement is written only in `feed.toml`, which no node reads. Accepting only the newest key would drop true trades after every plain rotation, which is worse.
A fix needs retirements that the root key signs and relays carry, which is a new format.
