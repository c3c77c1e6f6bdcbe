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

**A new folder.** A witness with a new folder kept what the archive lacks only from its own retention on, and the members alone held the rest. A tester suspected this, and an expected failure showed it.
Taking the member's own first kept page was the obvious fix, and is wrong: a member that has restarted, or has just been told of a new archive, takes it to lack everything, and a witness would fetch the whole history.
Each node now stores the page at which the archive last called, to within 16 pages, in the file `heard`. A member gives it with the word that the archive is silent, and a witness that missed that call wants what its retention held then and all since. The latest of several members' pages counts, so a member that was away causes no long fetch.
The tests are `a_witness_with_a_new_folder_fetches_what_the_archive_lacks`, which was the expected failure, and `a_new_witness_wants_what_it_would_have_kept_since_the_archives_last_word`. It costs one small synced write in 51 s at members and witnesses, and one more field in a reply.

**What stays.** A member with a new disk does not know that page, so the witness needs one member that heard the archive itself. What the archive already lacked from before the witness's retention at its last call is held by the members alone, as it is with a witness that kept running.

**A weaker check.** The expected failure demanded the page as soon as the witness reported no missing file. The test now waits for the page, and then for that report. A new witness hears of the archive's silence only at its next call, within a second, and until then it truly knows of no missing file, so the old order was a race. An independent model reader noted the difference.
