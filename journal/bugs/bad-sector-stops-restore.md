# One bad sector made a whole backup unrestorable

**Found by** an independent model tester of the operator's tools.

**Cause.** `restore` copied the history with a call that ends at the first read error.

**Fix.** A block that cannot be read is copied as zeros. The files' checksums then find it, as they find any other damage, and the rest is restored.

**Test.** The test in `crates/disk/src/salvage.rs`.
