# Members that were restored with their memory began no stint

[The register](../register.md) stops such members without a clock, unless a witness goes back with them.

**Found by** a model that read the journal.

**Cause.** A running leader took only a delay of 5 s for a stop, because an election also delays the feed.

**Fix, in part.** An election does not stop the process. So each member now watches its own clocks, and treats an absence of over 1 s as it does its start.
The wall clock counts too, since a restored machine's other clock goes on from the snapshot. An absence during the catch-up after an outage also begins a stint, which it did not before.

**Test.** `stints::a_member_that_has_missed_over_a_second_begins_a_stint`, which failed before. It makes the clock leap. No real machine was restored.

**What stays.** A shorter absence, which `known_issue_a_node_whose_memory_is_rolled_back_by_half_a_second_notices_that` shows. The second is a choice: a lower limit would make stints of a busy machine's stalls.
No limit closes the gap. In one run the members are restored with their clocks, and in the other nothing happens. Until a relay calls, their memory and inputs are the same, so they sign under the same stint.
That holds only without the hypervisor's generation ID, which changes at such a restore where a machine has one. Reading it is a fix left to try.

**Cost.** A stall of all members for over 1 s now begins a stint. A place that is only an epoch within that stall gets `rewritten`.
