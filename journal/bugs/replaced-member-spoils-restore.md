# A replaced member that was left running took over a restored exchange

**Found by** an independent model tester of the operator's tools. The backup was from before the replacement, so the old member counted again, had the longest log, and signed epochs twice.
If it had been the leader when it was replaced, the others said "catching up with the other members" for ever.

**Cause and fix.** The first is restore-beside-survivor-signs-twice.md. In the second, the longest log ends after its holder's removal, so that node cannot lead, and no other may without that log.
It can hold trades that no relay has, so the floor is not lowered. The nodes now name it, and say to stop and restore it.

The script took any wait for a failure. It was rerun with the advice followed, and the same checks after that.

**Test.** `doubts::a_replaced_leader_that_was_left_running_is_named`, which failed in two runs of two without the naming. It cannot fail in a run in which the old leader hands over before it is removed. **Cost.** None.
