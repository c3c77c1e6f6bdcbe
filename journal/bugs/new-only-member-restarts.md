# A restart of the only member's successor can halt the feed

- **Found by** an independent model tester of replacements, in 7 of 20 restarts within a second of the new node's catching up. 0.2.0 did it in 5 of 20.
- **How it showed.** Both nodes ran with whole disks, and nothing was signed. The new node advised restoring the old one. A plain restart of the old one ends the halt, and nothing is lost.
- **Cause,** by reading. The old node has committed its own removal, and the new one has not yet led. After its restart the new node must catch up from a leader, but the only holder of the newest log has no vote.
- **Open.** No fix was tried: it changes recovery, and there was no time to model it and have it read.
- **Test.** `known-issues/new_only_member_restarts.py` is expected to fail. It also checks that the restart of the old node works.
