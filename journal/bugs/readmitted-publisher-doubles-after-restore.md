# A publisher that was added again after a restore doubled its rows

An independent model tester of the operator's tools found it. A publisher was added after the backup, or revoked and added again. After the restore it was added again, as the manual says,
and its usual `publish --resume` began at row 1 and exited with 0. The feed proved 2,000 trades for 1,000 rows. For a revoked stream that the backup knew, the refusal gave the backup's count of rows, and following that advice doubled the later ones.

**Cause.** A restore that takes trades back marks the publishers that the backup has, so that they cannot resume. It marked neither the names that were revoked, nor those that the backup never knew.

**Fix.** It now marks the revoked names too, and drops their counts. `operator.toml` records each name that `publishers add` gives out. If such a name comes again and the exchange knows nothing of it, a restore has lost it, and it is marked likewise.

Marking every publisher that is added after a restore would need no file, but nobody could then start a stream with `--resume` again. The name is recorded after the exchange has agreed, since
a failed attempt would otherwise mark it. A name that the 0.2.0 command gave out is not recorded, so the upgrade ends with a backup.

**Test.** `backup::a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again`. It fails without any of the three parts.

**Cost.** `publishers add` writes `operator.toml`. The log has a new kind of entry, which is written only in this case.

**Still open.** A second tester put `operator.toml` back from a copy as old as the backup, and the rows were doubled again. Relays could keep signed admissions as they keep revocations; that was not attempted.
`backup::known_issue_nor_does_it_if_the_operators_file_is_as_old_as_the_backup` is the expected failure. That tester also met the cost: `publishers add` fails in a read-only folder.
