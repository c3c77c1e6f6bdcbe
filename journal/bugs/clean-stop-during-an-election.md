# With one member down, a clean stop during an election halted the feed

The code that this describes went with [restarting-without-a-person](../restarting-without-a-person.md).

**Found by** a test that failed in a few loaded runs of a hundred.

**Cause.** There were three ways to leave no usable position.

- The stopping node and its keeper both had to have heard from a leader what was committed. The argument, and the model `floor`, need only logs that have reached their floors.
- A keeper that was still starting refused, and the stopping node gave up at once. It then took the keeper's own position with it.
- A keeper voided the position on logging [an earlier leader's entry](earlier-leaders-entries-void-a-clean-stop.md) that the stopped run had, but had not seen committed.

**Fix.** The floor is enough. A stopping node goes on serving for up to 3 s while it, or a running member that it needs, has not reached its floor. It also names the boot ids, memberships and snapshots that it has logged, all of which are older than any later run.

**Tests.** Both tests in `clean_stops`, which halted before, and `and_one_that_gets_any_other_entry_which_the_stopped_run_had` in `consensus/stop_positions.rs`. The model does not have the third rule.

**Cost.** A field at the end of one message. A node that is waiting for its floor beside running members takes 3 s to stop.

**What stays.** A member that is copying a long log may need more than 3 s. If it or the only other stops meanwhile, the feed waits as when [both stop together](halts-with-a-majority-up.md).
A longer wait would only move that limit, since a stop must end. Once it has, no running member that has reached its floor remembers either position, which is the case that the second row there shows to be unsafe. This was argued, and nothing was built.
