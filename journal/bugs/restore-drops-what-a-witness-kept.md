# A restore dropped the trades that a witness had kept for the archive

- **Found by** an independent model tester of the changes to witnesses.
- **How it showed.** The archive had been down for longer than the members' retention. After a restore the members did not fetch what it lacked, although a witness held all of it. `recover` reported no gap, and the witness then deleted those trades.
- **Cause.** A member skips the files that it lacks itself when it notes what the archive lacks, so that a gap does not stop expiry. Just after history is taken back it lacks them all, so the archive's next call made it stop wanting them.
- **Fix.** From a jump until the forest next ends a page, the archive's word releases nothing. A recovery signs no page before the files have come.
- **Not chosen.** Skipping only the files that the filler has given up on. It gives up for a moment whenever the other members lack a file and a relay is slow.
- **Test.** `what_the_archive_lacks_is_wanted_after_a_jump_until_the_feed_has_moved` in the forest's `disks.rs` failed without the fix. The tester's script passes.
- **Cost.** A node that has jumped keeps such files for up to one page longer.
