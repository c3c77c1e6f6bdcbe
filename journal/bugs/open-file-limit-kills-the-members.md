# With the usual limit on open files, about 1,000 streams killed the members

Found by an independent model tester of the exchange, under a soft limit of 1,024.

**Cause.** The node admitted 4,096 connections, 512 handshakes and 512 more on its feed, and never read its limit. The disk's next `open` failed, which stops a node.

**Fix.** `open_files.rs` raises the soft limit to 16,384 or the hard one, keeps 512 files for the disk and the members, and derives the three caps from the rest. Publishers beyond them wait. A low hard limit is logged.

**Test.** `members::limits::more_callers_than_a_node_may_open_files_do_not_stop_it`, on a real process with a hard limit of 256. It failed before.

**What remains.** Calls to relays have a quarter of the rest, but are not capped, since a hearing that skips relays is unsafe. A hard limit under about four times the relays listed is too low.
