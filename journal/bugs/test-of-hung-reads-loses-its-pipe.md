# The test of a member whose reads hang lost its pipe

**Found by** CI, where `backups::a_backup_passes_over_a_member_whose_reads_hang` failed with `NotFound`. The test puts a named pipe in the place of a member's pack, and the pipe was gone after the backup.

**Cause.** The test was wrong. It let the member's reads of that pack fail, and not only hang, in two ways:

- It moved the pack away before it made the pipe, and the scrub reads every file just after a start.
- It stopped the member as a loss of power does, which tears the newest page. The member makes that page again, and about half a second later it opens the old pack for writing, to free the torn copy. That ends every wait to open the pipe, and the reads then fail.

A member fetches a file that it cannot read from the others. Once every file of a pack has a synced copy in a later pack, it deletes the pack. That is right: `Archive::sync` frees a copy only after it has synced the new one and read it back, so a pack that merely cannot be read is never dropped.

**Fix.** The pipe replaces the pack in one rename. The member's process ends without torn writes, and only once its snapshot has the first page, so the first pack stays and nothing writes to it. `slow_answer` in the feed's `waits` had the first mistake too.

**Runs.** On overloaded cores the old test passed 60 times, but in five of them the backup took under 10 s, so nothing had hung. With the member stopped after its first snapshot, it failed as in CI once in 24 runs. The new test passed 45 runs of 45, and the backup took over 10 s in each.
