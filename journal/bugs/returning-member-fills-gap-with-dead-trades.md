# A given-up member returned, and filled a gap with trades of its lost history

**Found by** an independent model tester of the operator's tools. The exchange then signed a bust of one of them.

**Cause.** A member withheld its unproven files only while it was in doubt. Afterwards the others took them on its word.

**Fix.** The member [sets aside](../proven-files.md) its files from the branch on, and hands out no such file.

**Test.** `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` in the forest's `histories.rs`.
