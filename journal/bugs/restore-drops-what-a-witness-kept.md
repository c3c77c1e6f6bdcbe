# A restore dropped the trades that a witness had kept for the archive

- **Found by** an independent model tester of the changes to witnesses.
- **How it showed.** The archive had been down for longer than the members' retention. After a restore the members did not fetch what it lacked, although a witness held all of it. `recover` reported no gap, and the witness then deleted those trades.
- **Cause.** A member skips the files that it lacks itself when it notes what the archive lacks, so that a gap does not stop expiry. Just after history is taken back it lacks them all, so the archive's next call made it stop wanting them.
- **Fix.** From a jump until the forest next ends a page, the archive's word releases nothing. A recovery signs no page before the files have come.
- **Not chosen.** Skipping only the files that the filler has given up on. It gives up for a moment whenever the other members lack a file and a relay is slow.
- **Test.** `what_the_archive_lacks_is_wanted_after_a_jump_until_the_feed_has_moved` in the forest's `disks.rs` failed without the fix. The tester's script passes.
- **Cost.** A node that has jumped keeps such files for up to one page longer.

Another independent model tester then lost the same trades in two more ways.

| How | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| The witness was down for 40 s during `recover` | The members told the archive that the files had expired. It left them out of what it lacks, and everyone deleted them | Until a page ends after its jump, a member answers that it is busy for any file that it lacks | `doubts::files::members_deny_no_file_while_the_recovery_waits_for_its_relay` |
| The members restarted during `recover` | A start judges what the archive lacks by the oldest file that is held, and the jump had expired the backup's | A jump wants everything from the page that it leaves, unless the archive has spoken since the start | `and_after_a_restart_that_repeats_the_jump` in the forest's `disks.rs` |

Having the archive report every file that it lacks would be simpler. But a witness that holds older files than the members do would then keep everything from there on.
Members that restart in a recovery may now fetch all the history since the backup, whatever their retention.
