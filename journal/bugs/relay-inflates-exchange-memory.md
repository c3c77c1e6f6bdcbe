# A listed relay took gigabytes of an exchange node's memory with 16 kB

- **Found by** an independent model tester of relays.
- **Cause.** A file was unpacked whole, up to 1,792 MiB, and a page's header was parsed into four times its size, before any digest was compared.
- **Fix.** A file of over 32 MiB is first hashed as a stream (`forest/src/store/vetting.rs`), and a header is bounded by the head's lanes. A checkpoint may unpack to 112 MiB and 64 times what was sent.
- **Test.** `core/tests/proofs/memory.rs`, with a header of millions of lanes and with endless files. `feed/src/caller.rs` tests the bound on a checkpoint.
- **Left.** The packed bytes are still held whole, so a node that really sends a gigabyte takes one. Nothing signed gives a file's length.
- **Cost.** A file of over 32 MiB is unpacked and hashed twice.
