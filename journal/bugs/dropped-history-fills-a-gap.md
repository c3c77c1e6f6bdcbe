# A dropped history's files filled a gap

**Found by** an independent model tester of suspected faults. `recover` reported a gap of 3.2 s, and at least 50 acknowledged trades outside it were gone.

**Cause.** A file that was present counted as held, although nothing had proven it.

**Fix.** A folder [sets aside](../proven-files.md) every file from the branch on. Such a file is missing, so the gap is reported with its whole range.

**Test.** `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` in the forest's `histories.rs`.
