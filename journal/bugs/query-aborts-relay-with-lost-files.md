# A query aborted a relay that kept a lost history's files

**Found by** an independent model tester of suspected faults. The relay returned after its last epoch had expired upstream, and turned ready.

**Cause.** "Expired" counted as agreement, and a jump kept every file. A lane that only the lost history had was then out of range.

**Fix.** A relay compares its stints with the checkpoint's. Within one timeline it keeps its history and reports both. For a later timeline it [sets aside](../proven-files.md) the files from the branch on. Views from before the jump read no file beyond the branch.

**Test.** Both tests in the feed's `given_up.rs`.
