# Jobs of 0.3.0 stopped when the members were upgraded

An independent model tester of publishing found it, for `publish --resume new.csv` and for `publish --acks acks.jsonl -`.

**Cause.** The leader applied later rules to the names that the old command makes up.

**Fix.** The first job runs again, since the leader starts a stream of any new name.

**What stays.** Release 0.3.0 names a pipe by its `--acks`, so a new batch and a retried one ask to start the same stream. The refusal comes before any row is seen, and lifting it would sign a retry twice.
The changelog of 0.4.0 has such jobs take `--stream` before the members are upgraded.

**Test.** `publish::unnamed::the_commands_of_earlier_releases_do_not_repeat_their_unnamed_runs`.
