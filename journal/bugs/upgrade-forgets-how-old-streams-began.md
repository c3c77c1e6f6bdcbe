# Input that release 0.3.0 published was signed again

An independent model tester of publishing found it. After the upgrade, four old inputs were doubled with the same flags. The manual admitted that for other flags, and the changelog for an old command that repeats a new one's file.

**Cause.** An empty table of beginnings was taken for a complete one, and only the new command consulted it.

**Fix.** A publisher that has had an unnamed stream whose input was not recorded must name its streams. The checksum that 0.3.0 kept of a forgotten stream's first rows is asked for again. The leader itself refuses an unnamed stream that begins like another, whichever command sends it.

**Test.** `publish::repeats::unnamed_runs_of_release_0_3_and_of_this_one_do_not_repeat_each_other`.

**Cost.** Such publishers need `--stream` for new input. Their old streams can still be resumed.

**Second fix.** Every stream needs a name now, so I reran the script with new names, and with 0.4.0 as the earlier release. Its unnamed inputs were doubled once it had forgotten their streams, because it kept their beginnings under a checksum of the name, which does not show that the name was made up.
The command now refuses an input whose first eight rows equal those of any stream that 0.4.0 forgot. Shorter ones are not compared, since small named batches recur by chance. `a_stream_that_release_0_4_forgot_is_known_by_its_first_eight_rows` fails without it.
An independent model tester of the fix then gave the rows to another publisher, so every publisher's records are asked now. The same mistake hid the unnamed streams of a publisher that 0.4.0 had revoked (`so_is_an_unnamed_one_whose_publisher_that_release_revoked`).

**What is left.** Release 0.3.0 kept nothing of a pipe that the next one with the same `--acks` replaced. That input and a new one look alike, as do inputs of under eight rows that 0.4.0 forgot, so they are published under a new name.
