# A snapshot never crossed a narrow line

Found by an independent model tester of the exchange. A member that kept up over 4 Mbit/s lost its disk, and never got a snapshot of 3.5 MB.

**Cause.** The transfer had a deadline of 1 s and 1 s a megabyte, and each try began again. Entries had the same deadline.

**Fix.** A snapshot times out only once nothing has moved for 30 s and 1 s a megabyte, which covers the socket's buffer and the receiver's disk. For entries that rule would not do, since later requests keep filling
the buffer of a dead connection. Their time doubles after each miss, but only while the member answers on other connections, so a cut line is still tried afresh each second.

**Test.** `distance::a_snapshot_crosses_a_line_on_which_it_takes_seconds`, which failed before.

**Cost.** A snapshot whose connection dies without a word is sent again after 30 s, up from 1.
