# Input that release 0.3.0 published was signed again

An independent model tester of publishing found it. After the upgrade, four old inputs were doubled with the same flags. The manual admitted that for other flags, and the changelog for an old command that repeats a new one's file.

**Cause.** An empty table of beginnings was taken for a complete one, and only the new command consulted it.

**Fix.** A publisher that has had an unnamed stream whose input was not recorded must name its streams. The checksum that 0.3.0 kept of a forgotten stream's first rows is asked for again. The leader itself refuses an unnamed stream that begins like another, whichever command sends it.

**Test.** `publish::repeats::unnamed_runs_of_release_0_3_and_of_this_one_do_not_repeat_each_other`.

**Cost.** Such publishers need `--stream` for new input. Their old streams can still be resumed.
