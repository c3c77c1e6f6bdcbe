# A bad sector in `checkpoint` kept a relay from starting

**Found by** an independent model tester of disks. Every start exited with an input/output error.

**Cause.** Only a bad checksum counted as damage.

**Fix.** An error of the medium counts as damage in any file of the forest. A relay without its checkpoint starts from the one in `tail.bin`.

**Test.** `a_checkpoint_with_a_bad_sector_counts_as_absent` in the forest's `disks.rs`.
