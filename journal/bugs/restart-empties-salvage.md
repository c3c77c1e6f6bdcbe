# A restart in a recovery left `salvage` without the trades before a gap

**Found by** a model that read the change which first copied those trades. The new tests showed two more ways in, with no restart: the trades came from an own relay, by a step of the log, or their relay had stopped since.
The members kept the files, but no query could prove them and no command printed them.

**Cause.** Members noted only the files that they took on a stale relay's own head, and only in memory. `recover` then fetched those from the relays again, against each relay's `--salvage-gib`.

**Fix.** A member notes the pages of each leap when it applies that entry of the log. Nothing is signed during a recovery, so no snapshot replaces those entries, and a restart notes the same pages.
`recover` copies from the members whatever they hold of those pages before a gap in the summaries. That counts against no relay.

**Not chosen.** Copying everything before the gap, which can be the whole history. A new file at each member, which a member with a new disk would lack.

**Tests.** `doubts::histories::the_trades_from_before_that_gap_are_salvaged_although_the_members_restart` and `so_are_those_of_an_own_relay`. Both failed without the fix.

**Cost.** The copy has no limit but the time since the backup, and `recover` waits if the operator's disk has no room for it.

**What stays.** If a second recovery takes files from within the first one's gap, the members remember that only until they restart. The first had already reported those trades as lost.
