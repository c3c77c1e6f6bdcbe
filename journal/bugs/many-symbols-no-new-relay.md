# With three million symbols, no relay could start from a checkpoint

- **Found by** an independent model tester of the core.
- **How it showed.** A new relay had no epoch after 70 s, while the member spent a core on checkpoints that nobody read.
- **Cause.** A connection is dead after 3 s of silence, and the checkpoint took 5 s to encode and pack. A large file on a slow disk fared the same.
- **Fix.** While it makes a reply, a node sends an empty frame each second from the third on. A caller for a file or a checkpoint takes up to 300.
- **Not taken.** A wait for the first byte that covers any checkpoint, which would be as slow to notice a dead upstream.
- **What failed.** The frames began after 2 s. A relay of 0.2.0 hangs up on one, so it lost the replies that took 2 to 3 s.
  And callers for epochs took them too. An independent model tester showed that a member whose disk hung then held up a relay's catch-up for 10 s.
- **Test.** `feed/tests/network/waits.rs`, with files that take 4.5 s and 2.2 s to open.
- **Cost.** A call for a file or a checkpoint to a silent node fails after 4 s, and not 3 s.
