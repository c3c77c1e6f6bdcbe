# A restore did not ask an own relay that was added after `init`

**Found by** an independent model tester of the operator's tools. That relay ran and had every trade, and the epochs were signed twice.

**Cause.** Members knew the operator's relays only from `node.toml`, and no page said to add one there.

**Fix.** A member also hears, and fetches from, each relay that has called it with the operator's own credentials since it started. The manual says to add it to `node.toml`.

**Test.** `doubts::an_own_relay_that_no_node_file_names_is_heard`.

**Second fix,** for one that is silent at the restore. `backup` asks the members which have called them, and `restore` hands that list to the node (`own_relays.rs`). A node reads it only when it starts in doubt,
so a relay that was shut down for good is forgotten by the first backup after the members have restarted. Until then a restore waits for it, and says which line to delete.

**Test.** `doubts::one_that_ran_at_the_backup_is_waited_for`.

**Third fix.** An independent model tester of that fix restored one member and vouched for two empty ones, which had no such list and signed without the relay. A member in doubt now asks the others for theirs.
`doubts::so_it_is_by_empty_members_beside_one_that_is_restored` fails without that.

**Not chosen.** Taking them from the operator's `feed.toml`: a member that is spelt differently there would be awaited as a relay. Asking the listed relays for their upstreams: one that lies could name any address.

**Still open** (`doubts::so_is_one_that_came_later`, expected to fail). If it did not run at the backup, then the backup, `node.toml` and every answer are the same as in a run without it, which must go on. See stale-relay-ends-hearing.md.
