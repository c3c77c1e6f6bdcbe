# A publisher that was added again after a restore doubled its rows

An independent model tester of the operator's tools found it. A publisher was added after the backup, or revoked and added again. After the restore it was added again, as the manual says,
and its usual `publish --resume` began at row 1 and exited with 0. The feed proved 2,000 trades for 1,000 rows. For a revoked stream that the backup knew, the refusal gave the backup's count of rows, and following that advice doubled the later ones.

**Cause.** A restore that takes trades back marks the publishers that the backup has, so that they cannot resume. It marked neither the names that were revoked, nor those that the backup never knew.

**Fix.** It now marks the revoked names too, and drops their counts. `operator.toml` records each name that `publishers add` gives out. If such a name comes again and the exchange knows nothing of it, a restore has lost it, and it is marked likewise.

Marking every publisher that is added after a restore would need no file, but nobody could then start a stream with `--resume` again. The name is recorded after the exchange has agreed, since
a failed attempt would otherwise mark it. A name that the 0.2.0 command gave out is not recorded, so the upgrade ends with a backup.

**Test.** `backup::a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again`. It fails without any of the three parts.

**Cost.** `publishers add` writes `operator.toml`. The log has a new kind of entry, which is written only in this case.

**Second fix.** A second tester put `operator.toml` back from a copy as old as the backup, and the rows were doubled again. The command now also signs a keyed hash of the name, which members and relays keep
among the revocations (`revocation.rs`). The leader marks a name that it finds there and not in its log. `backup::nor_does_it_if_the_operators_file_is_as_old_as_the_backup` was the expected failure.
The command waits up to 3 s for silent relays, relays learn how many names were given out, and those count towards the 7,000 revocations that one call holds.

**Third fix.** An independent model tester of recovery interrupted `publishers add` after its order had left. The file worked, and the name was recorded nowhere. The file is now written last, so such a publisher cannot publish,
and is revoked and added again. `streams::a_publisher_has_no_file_before_its_name_is_recorded` looks at both files wherever the command waits.
