# A leader whose disk hung reported that it led in its successor's term

Found by an independent model tester of the exchange, since the operator's commands went to it and hung.

**Cause.** The term came from the vote in memory, and the leader from Raft's report, which waits until that vote is stored.

**Fix.** A node says that it leads only while its vote is its own.

**Test.** `slow_disks::a_leader_whose_disk_hangs_does_not_claim_its_successors_term`, which failed before.

**Cost.** None.
