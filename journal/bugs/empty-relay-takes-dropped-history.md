# An empty relay took the dropped history from members that restored an earlier log

**Found by** a model developer, and listed as a known issue. `recover` then reported two histories.

**Cause.** The backup still had the files of the history that was being dropped. Once the members had taken back a later head, they served epochs from those files.

**Fix.** A folder [sets aside](../proven-files.md) every file from the branch on, so the members serve none of them.

**Test.** `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` in the forest's `histories.rs`.
