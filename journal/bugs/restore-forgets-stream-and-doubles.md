# After a restore, a retried job signed its rows again

The manual admitted it, and an independent model tester of known issues showed it. A stream that began after the backup was started again under its own name, although the restore had taken all its trades back.

**Cause.** Names live only in the log, and a publisher whose names were lost could start any unknown name.

**Fix.** The ledger remembers which epochs were taken back. For such a publisher, the leader looks in them for a new stream's first row, and refuses the stream if it finds the row or cannot finish the search.

**Not chosen.** Refusing every unknown name is simpler, but ends the manual's procedure for publishing after a restore.

**Test.** `backup::a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again`, and `nor_does_a_publisher_of_a_new_name_repeat_a_lost_stream` for what is left.

**Cost.** Each new stream of that publisher waits for the search. After a large restore it is refused, and the job needs a publisher of a new name. That publisher's first 64 streams get a short search too, if they resume or have no name. A failure of that search refuses nothing, because a new name is the only way on, so a retried job can still double its rows there. A restore that release 0.4.0 made left no record of its epochs.

**A wrong guess.** Expired trades at first refused the stream too. An independent model tester of the fix showed that every job then stopped a whole retention after the restore, so they are now passed over.

**Second fix.** Passing over expired trades let the very same command sign its rows again, so they refuse the stream once more. A publisher of a new name is now searched for without `--resume` too.
`--new-trades` is the way on from both refusals. `backup::nor_does_a_publisher_of_a_new_name_repeat_a_lost_stream` was the expected failure, and `nor_is_a_lost_stream_repeated_once_its_trades_have_expired` is new.
The cost is that a publisher whose record was lost needs that flag, or a new name, a whole retention after the restore.

**What is left.** A job from before the restore can be given a publisher of a new name, against the manual, while its trades have expired, lie in a gap or take over 3 s to search, or after that publisher's first 64 streams. It then signs them again.
Where the trades are gone, that run and a new job look alike to the exchange, which has neither the name nor the rows. Refusing both would stop every unattended job for ever.
Keeping names in signed history would end this, but it changes what relays rebuild. The roots of nonces were considered as a place for them, but history does not store those.

**Third fix.** A search that cannot finish now refuses a new publisher's first stream, which is where a retried job lands when it is handed a new file. Later streams start, so jobs still run unattended. Publishers of 0.4.0 are spared, since they have no flag to go on with.
The first half of `backup::nor_does_a_publisher_of_a_new_name_repeat_it_then_as_its_first_stream_or_a_later_one` fails without it, and the second half is the expected failure for a later stream.
The cost is one run with `--new-trades` for each publisher that is added after a restore whose trades cannot be searched.

**Fourth fix.** An independent model tester pointed out that the limit of 3 s was a choice, and that a search which had not finished let a later stream pass. On real processes, with 3 million trades taken back to a disk that was slowed to 8 ms a read and 20 MB/s, a retried job was signed twice with exit 0.
Both time limits are deleted. The search runs until it ends or the publisher hangs up, and a missing file is awaited by the rule that amendments use. Only trades that are gone at every member now count as unsearchable.
`streams::after_a_restore_no_stream_starts_before_the_trades_that_were_taken_back_are_searched` fails without it, and the real run is now refused.

The cost is the wait. An honest stream of one row took 0.2 s with those trades in memory, as before, and 65 s in place of 6.3 s on the slowed disk, since the command has the search made twice. A search that outlasts `patience_s` fails the run, with a message that says so.

**Three faults in that fix.** An independent model tester found them, and all came from borrowing the amendments' rule for a gap. Its 10 s began again whenever a file of the gap expired, and it needed every member's word, so new streams stopped while a gap expired or a member was down.
It also asked only about the first missing file, so a gap hid a later file that both followers held, and a job was signed twice. `ingest/gone_files.rs` now waits 3 s for a file to come, and asks about both ends of every run of missing pages.
Most members' word settles a gap, and damage at the leader needs the word of all. Its two unit tests have these cases, and the tester's three runs on real processes now pass. A gap costs each search 3 s, as it did before.
A file that only a silent member holds, and of which the leader has no copy, counts as a gap. Amendments keep their own rule, so they can wait in vain while a gap expires. That was found by reading.

| Not built | Why not |
|---|---|
| Refuse when the time is up | After a large restore, a new publisher's first 64 streams would each need a person |
| Refuse every stream once the trades are gone | Every publisher that is ever added would need a person for 64 streams, or for all |
| Search beyond 64 streams | A first row with no ref equals some old trade by chance, so such jobs would be refused now and then for ever |

So the expected failure stays, and `backup::nor_does_it_after_its_first_64_streams` is another.
