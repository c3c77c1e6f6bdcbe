# A far member with an empty disk never caught up

Found by an independent model tester of the exchange, at round trips of 200 ms. `members replace` hung likewise.

**Cause.** A question had 500 ms, handshakes included, and a timeout dropped the connection. Spare connections go only to members that the disk names.

**Fix.** Every call between members now times out only when nothing has moved on its connection for its limit (`peer/motion.rs`). Votes and the commit of a boot id, which wait for disks, get 10 s.

**Test.** `distance::a_far_member_with_an_empty_disk_catches_up`, which failed before.

**Cost.** One reading of the clock for each read and write on a connection that a member opened.
