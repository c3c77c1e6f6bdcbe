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
The first fix stored the page of the archive's last call. An independent model tester showed that an archive with a full disk goes on calling while it falls behind, and lost 3,300 to 4,200 of 5,500 trades that way.
Each node now stores, in the file `behind`, the first page that the archive lacks of those that have ended since it was first awaited. Members give it with every word on the archive, and a witness keeps and wants all from there. The latest of several members' pages counts, so a member that was away causes no long fetch. The tester's script passes in its three forms.
Another independent model tester then lost about 5,000 of 6,500 trades after a member had merely restarted: that page skipped the files which the member had yet to fetch, and its later page counted. It now goes by the archive's word alone. A further tester showed the cost: if a member dies before the archive has heard every member deny a gap's files, the archive goes on listing them, and witnesses let nothing expire until that member returns or is replaced. That is open.
The tests are `a_witness_with_a_new_folder_fetches_what_the_archive_lacks`, which was the expected failure, and `a_new_witness_wants_all_from_where_the_archive_is_behind`. It costs one small synced write in 51 s at members and witnesses, and one more field in two replies.

**What stays.** A member that gets a new disk meanwhile knows only a later page, and that one counts. `known_issue_a_member_with_a_new_disk_knows_from_where_the_archive_is_behind` shows it. The fix left to try is for members to tell each other that page, with care that one which was away spreads no old one. What the archive lacks from before it was first awaited is held by the members alone, as it was until then.

**A weaker check.** The expected failure demanded the page as soon as the witness reported no missing file. The test now waits for the page, and then for that report. A new witness hears of the archive's silence only at its next call, within a second, and until then it truly knows of no missing file, so the old order was a race. An independent model reader noted the difference.
