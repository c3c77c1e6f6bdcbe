# On slow disks, each campaign overtook the last

Found by an independent model tester of the exchange. With syncs of 250 ms, one crash of the leader stopped the feed for 12 to over 45 s.

**Cause.** The election timeout allowed for round trips only. A vote is stored twice at each end, at two syncs a time, while a pre-vote needs no disk.

**Fix.** Time spent writing is not counted as silence. After a ballot a node waits three times what storing it took, doubling until a leader is heard. A new leader gives its followers time to store its vote,
and the sequencer's limits on late commits and signing grow with the time that commits take.

**Tests.** `slow_disks::slow_disks_elect_a_leader_without_overtaking_each_vote` took 58 elections before. `trades_are_acknowledged_although_every_write_takes_over_a_second` failed until the sequencer's limits grew.

**Wrong guess.** That only votes need be waited for. That took four elections: a new leader's first heartbeat is answered only after a write, and it sends no second one meanwhile.

**Cost.** After a split vote on fast disks the next campaign comes in 0.1 to 0.15 s as before, and the one after that in twice the time.
