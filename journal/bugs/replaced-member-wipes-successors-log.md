# A replaced member made the present members set their logs aside

**Found by** an independent model tester of the operator's tools. The old machine ran from an earlier disk with `--vouch`, and the members were restarted together.

**Cause.** Only callers were checked. A starting node asked every node in its `node.toml`, and the replaced one showed a later generation.

**Fix.** A survey drops all that a replaced node says, unless the other nodes' newest log still concerns that node. Who is replaced comes from the node's own snapshot, and from the snapshots of those that answer, which a node with an empty disk needs.

**Test.** `outsiders::a_starting_member_does_not_believe_the_one_that_it_replaced` in the exchange's suite.

**Why the floor still holds.** A removal that is in a snapshot is committed, and the floor waits for the same nodes as before. Only answers that it never needed are dropped.

**Cost.** One more field at the end of a survey's answer.
