# The scrub read through the page cache

- **Found by** reading, in [an earlier review](../safety-review.md).
- **Fix.** The kernel is told to forget a file before it is scrubbed. The read after a sync still uses the cache, since proofs are about to need that page.
- **Test.** `forest/tests/disks.rs` counts the bytes that the thread reads from the disk, where the file system has one.
- **Cost.** A scrubbed file, and up to 2 MiB on each side, is read from the disk again by the next proof that needs it.
