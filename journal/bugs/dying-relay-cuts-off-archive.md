# A relay that died in a restore cut off all that the archive held

**Found by** an independent model tester of backups and restores. A relay handed over its newest page and died. Once it was given up, everything since the backup was a gap.

**Cause.** Files are proven from the newest head backwards. The leader committed that head first, and nothing undid it.

**Fix.** The leader first takes back what the operator's own relays hold, with its files, and only then a later head. If every relay that has shown the head is given up while pages are missing, it steps back to the newest head of the others.
Replaying every page through the log would need neither step, but an hour of the full feed does not fit in the log.

**Test.** `doubts::histories::a_relay_that_is_given_up_after_its_newest_page_cuts_off_nothing` and `what_an_own_relay_holds_is_fetched_before_a_later_head_can_cut_it_off`.

**Cost.** A recovery with an archive that is behind takes history back twice.
If a gap stays, the members still [take the other relays' files](stale-relays-files-only-salvaged.md).
- **A failure under load.** Its test once reported an epoch as signed two ways, and then passed 8 of 8 runs. A member that has yet to reach the new timeline can pass the very head that was given up, which happened in one of 24 further runs. The tests' witness allows that same head from such a member, and nothing else. Its first form allowed it from any member, which a reader found too weak.
