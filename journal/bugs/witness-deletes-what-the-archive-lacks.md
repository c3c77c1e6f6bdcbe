# A witness deleted the trades that it had confirmed while the archive was down

**Found by** two independent model testers, of recoveries and of the whole system. The archive was down for longer than the other witness keeps trades, and the members then lost their disks.

**Cause.** Only members kept what the archive lacks.

**Fix.** Each own relay asks its upstreams once a second what the archive lacks, and keeps that as a member does. The archive's last word covers all later files, so silence releases nothing.

**Wrong guesses.** An independent model tester of that fix found two faults.

- A member took the archive's removal for a decline, although a move removes it too. One that had missed the move told the witness to delete. A decline now has its own entry in the record of own relays, and only that releases files at members and witnesses.
- A former witness kept every file for ever. Any relay whose folder keeps files for the archive now goes on asking, and relays pass the word on.

A later tester showed that they did not pass a decline on, so a relay that follows no member kept files for ever. They now do, until they restart. The test is `a_relay_that_follows_a_witness_learns_from_it_that_the_archive_is_declined`.

**Test.** `doubts::custody::a_witness_keeps_what_the_archive_lacks_until_that_has_it_or_is_declined`. The testers' scripts for the first bug and for the move pass.

**Cost.** One call a second to each upstream. Own relays need room for the archive's longest absence, and give those files up when their disks are nearly full.

**What stays.** A witness with a new folder keeps what the archive lacks only from its own retention on, and the members alone hold the rest. A tester suspected this, and `known_issue_a_witness_with_a_new_folder_fetches_what_the_archive_lacks` shows it.
No fix was built. It needs the members to store where the archive's lack begins: one that has restarted takes it to lack everything, and a witness would then fetch the whole history.
