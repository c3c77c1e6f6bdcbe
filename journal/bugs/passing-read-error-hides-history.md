# A passing read error made the archive call sound history gone

**Found by** an independent model tester of disks. Only a restart brought the files back.

**Cause.** A file that had failed one read was never read again.

**Fix.** A node rereads such files, and packs' tables, every few seconds. For a minute after an error of the disk, a query gets `busy` and not `history_gone`.

**Test.** `waits::the_only_copy_of_a_file_is_read_again_after_a_passing_error` in the feed's suite.
