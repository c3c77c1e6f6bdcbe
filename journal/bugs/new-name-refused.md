# Some new names of streams were refused

An independent model tester of publishing found it. `file-` with an MD5 sum was refused, and so was a name with the CRC-32 of a forgotten one. After a million streams all were, with a false reason.

**Cause.** The leader applied the command's rule for its own names to every name of that form. Forgotten names had 32 bits, and were all dropped at their limit, which also let an old name be started again.

**Fix.** The rule stays in the command. Each name that is forgotten gets a second checksum. At the limit the names are kept, and the refusal says that the publisher needs a new name.

**Test.** `resuming_starts_a_stream_of_any_new_name` and `forgotten_names_are_bounded_and_no_stream_is_then_started` in `ledger/streams.rs`. They replace two tests that expected the old rules.

**Cost.** A forgotten name takes about 15 bytes of a snapshot, and took 5. The limit of a million remains, and is now in the manual.
