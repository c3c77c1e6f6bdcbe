# A false `--vouch` loses trades

**Found by** an independent model tester of the whole system, from a known issue: the only member with a commit was left stopped, and the others were vouched for.

**Fixed in part.** A vouched node is in doubt (restore-while-relays-silent.md), so all that any relay holds is taken back, also beside a running survivor. The member that was left out can rejoin (newer-backup-breaks-member.md).

**Still open, and beyond a fix** where no relay has the trade (`known-issues/false_vouch.py`). To the nodes, a silent member with more is the same as a silent member without. Waiting for it is the default, and `--vouch` exists only to end that wait.

**Test.** `doubts::nor_with_one_that_was_falsely_vouched_for`. **Cost.** A needed `--vouch` waits for every listed relay.
