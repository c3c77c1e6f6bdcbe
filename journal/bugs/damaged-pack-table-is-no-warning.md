# The archive gives no warning when a pack's table loses files

**Found by** an independent model tester of upgrades. One zeroed sector at the start of a `trades` pack took up to 32 pages that the members had deleted. `status` counted them as missing, and exited with 0.

**Cause.** The table has no checksum, and an empty slot is also how a pack says that it never held a page.

**Not fixed.** Bytes that no slot owns, and slots beyond the end, would show such damage. But a power cut leaves both in a sound pack, for files that are then fetched again, so the warning would never clear.
Telling the two apart takes a record of what the archive once held, which is a new format. No fix was built.

**Test.** `known_issue_a_damaged_table_is_reported` in the forest's `disks.rs` is expected to fail.
