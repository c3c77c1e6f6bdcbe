# `--resume` skipped other rows of the same CRC-32

An independent model tester of the whole system found it. A row was never published, with exit 0.

**Cause.** Rows were compared by length and CRC-32.

**Fix.** SHA-256's compression function is chained over the rows, since its state can be stored. A CRC-64 would have needed a new library, and is as easy to collide. Older streams keep the CRC.

**Test.** `published::tests::rows_of_equal_length_and_crc_are_told_apart`.

**Cost.** Every node hashes each batch once more, and keeps about 150 bytes a stream. `Opened` grows at its end.
