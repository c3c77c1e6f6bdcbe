# A partial reading of consensus

A model that wrote none of it read part of `crates/exchange` at 5aebbb5. It ran nothing, so no test proves these findings, and none is fixed.

1. **Two signed heads while a member is replaced.** `Agreement::verdict` lets a learner count itself, and a joint membership counts two of four as a majority. Two nodes that build the same wrong head
   could sign it. `verdict(9, 3, &[2, 2, 1], true)` should be `Outvoted`. The fix is a majority of each set of voters, with a node's own head counted only where it votes.
2. **A node's word on a head does not survive its restart.** It can agree with one member, restart on another build, and agree with the other.
3. **Suspected:** a healthy node may be outvoted and stop while history is taken back. That costs only time.

Not read: the log's segments and syncs, snapshots and purging, the sequencer, streams, the publisher, `crates/disk` and the model.
