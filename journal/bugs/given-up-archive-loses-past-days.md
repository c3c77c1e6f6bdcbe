# Giving up the archive's last seconds lost all its past days

**Found by** an independent model tester of backups. With its folder the archive followed no more, and with an empty one it lacked all that the members had deleted.

**Cause.** A relay took a later timeline for a fork.

**Fix.** Only the operator starts a timeline. So a relay whose history parts from a later timeline jumps to that timeline, and keeps its files before the branch. It first links the lost history into a folder of its own, so that it can still be taken back.

**Test.** `given_up::after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones` in the feed's suite.

**Cost.** The kept folder takes room until somebody deletes it.
