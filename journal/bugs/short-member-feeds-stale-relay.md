# Members with a short retention let a relay delete what another member still lacks

**Found by** an independent model tester of the fix in stale-relay-fed-before-it-is-read.md. Two members kept 2 s of trades and one kept all. After a restore the two went on, and a stale relay deleted the only copy of 1,000 trades before the slow third had them.

**Cause.** Each member judges the files that it lacks by its own retention, and a majority is enough to go on.

**Fix.** A member with a `retention_s` keeps asking the others for theirs (`retentions.rs`). In doubt, it waits until one that keeps most is free of doubt, and announces nothing to relays before that.
One that has never answered may keep everything, unless this node was vouched for.

**Tests.** `doubts::members_that_keep_less_wait_until_one_that_keeps_more_has_its_files`, and the model's `ShortGoFirst`. The scene that showed it passes, and was removed.

**Not chosen.** Having all fetch by the longest retention. The short ones might lack the room, and would have to hold those files for as long as the other is slow.

**Cost.** With a `retention_s`, a restore waits for a member that keeps more, or that has been silent since this node started. Each such node makes two small calls a second to each other.
