# Members kept files of a history that was given up

**Found by** reading, in two forms. A member that crashed while it replaced such files kept the rest. And a restore from an interrupted backup, whose epochs had been signed anew since, kept the files that were newer than its log.

**Cause.** A node that leapt to a snapshot or to history taken back trusted whatever files it had for the pages in between. The one check was started by a flag in memory, and only after a log was set aside.

**Fix.** At every such leap the node first lists those files on disk (`unproven.rs`). Each is checked once its prover is known to be sound, and a false one counts as missing, so members and relays supply it.
A doubt lasts until all that can be checked are, and until then the node offers no file on its word. That rule also covers a lost snapshot, and a returning member whose log is not set aside.

**Tests.** `doubts::so_it_does_although_it_crashes_meanwhile`, and `whole_backups::a_restore_from_such_a_folder_replaces_those_files_before_it_signs` in the command's suite.

**Not chosen.** Leaving the newer files out of a restore: they may be the only copy of acknowledged trades. Checking trades by the link to the next page's head: a false page with the same trades would then vouch for the one before.

**Left.** Files before a gap cannot be checked, and stay.

**Cost.** A member that starts without its own snapshot reads all its files once, where it read the page files.
