# With three million symbols, no relay could start from a checkpoint

- **Found by** an independent model tester of the core.
- **How it showed.** A new relay had no epoch after 70 s, while the member spent a core on checkpoints that nobody read.
- **Cause.** A connection is dead after 3 s of silence, and the checkpoint took 5 s to encode and pack. A large file on a slow disk fared the same.
- **Fix.** While it makes a reply, a node sends an empty frame each second from the second second on. A caller takes as many as the longest reply could trickle for, up to 300.
- **Not taken.** A longer wait for the first byte, which would be as slow to notice a dead upstream.
- **Test.** `feed/tests/network/waits.rs`, with a file that takes 3.5 s to open.
- **Cost.** A relay of 0.2.0 hangs up on the first empty frame, so after 2 s where it waited 3 s.
