# A member with a later log than the restored one stalled or panicked

**Found by** an independent model tester of the operator's tools: all were restored from Monday's backup, and then one from Tuesday's. A member that was off during a vouched restore did the same with its own disk.

**Cause.** The restored log used the same terms and indexes as the lost one, for other entries. Raft took the member's snapshot for committed entries of the new log.

**Fix.** A node in doubt that finds no running majority makes the terms leap to a generation numbered by the clock (`consensus/generation.rs`), so ids are never used twice.
A member of an earlier generation keeps its log in `raft/damaged/` and joins empty, unless the others' snapshot covers its own.
After a false `--vouch` it may hold files of the lost history: see foreign-files-outlive-a-leap.md.

**Tests.** `doubts::a_member_that_returns_with_a_later_log_than_the_restored_one_joins_the_others`, `so_does_one_that_was_stopped_while_another_was_vouched_for`, `a_member_that_returns_after_a_false_vouch_replaces_its_files_of_the_lost_history`, and the model `tests/model/generations.rs`.

**Not chosen.** An id for the log in an entry of its own would need a new format, and the returning member could still outvote the others by its higher term. Counting generations from the backup's fails for two restores of one backup (`NoClock`).

**Cost.** Terms have 16 digits after a restore. The metric of elections counts from the last one. An erased member that rejoins has the leader commit one more entry.
