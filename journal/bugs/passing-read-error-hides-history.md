# A passing read error made the archive call sound history gone

**Found by** an independent model tester of disks. Only a restart brought the files back.

**Cause.** A file that had failed one read was never read again.

**Fix.** A node rereads such files, and packs' tables, every few seconds. For a minute after an error of the disk, a query gets `busy` and not `history_gone`.

**Test.** `waits::the_only_copy_of_a_file_is_read_again_after_a_passing_error` in the feed's suite.

**It also made a gap.** Another independent model tester failed a witness's reads for 15 s during a recovery. The witness denied those files, `recover` reported a gap, and the witness then let the only copy of 2,527 acknowledged trades expire.
For that same minute a node now answers other nodes with `Busy`. So it does if it could not read the pack's table at its start, or is out of descriptors, neither of which was run.
The test is `waits::a_relay_denies_no_file_that_its_disk_may_yet_read`, which failed without the fix, and the tester's script passes.

**Cost.** A lasting bad sector holds a recovery up for a minute. An error that outlasts the minute still counts as a denial, since the only alternative is to give up the whole relay.
The forest's `known_issue_a_file_that_the_disk_has_failed_to_read_for_over_a_minute_may_yet_be_read` is expected to fail.

**A tester of that fix found two more faults.** Both scripts pass now.

- The minute ran for each file, and members ask for three at a time, so a dead pack would have held a recovery for hours. Errors that follow each other now share one minute. The test is `errors_that_follow_each_other_share_one_minute`.
- A read error during a start ended the replay for good, short of epochs that the witness had confirmed. The replay now waits for that minute too, so a lasting error in those files delays a start by as much. The test is `a_replay_waits_for_a_passing_read_error`, which failed without the fix.

**Both of those fixes caused a fault,** which a third tester found.

- A file that was replaced from a peer left the minute running, so an error one to three minutes later got none, and trades were lost. Errors now share a minute only while an earlier one's file is still unread. `a_file_that_has_been_replaced_leaves_the_next_error_its_minute` failed without that.
- An unreadable pack held every start for the minute. For a while a replay waited only if the journal had later epochs. Another independent model tester then lost acknowledged trades at a listed relay whose journal a power cut had emptied, so that was undone, and the slow start is open.

An error that comes one to three minutes after a lasting one, whose file no peer has, still gets no time.
