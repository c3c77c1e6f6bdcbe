# Members that were restored with their memory began no stint

[The register](../register.md) stops such members without a clock, unless a witness goes back with them.

**Found by** a model that read the journal.

**Cause.** A running leader took only a delay of 5 s for a stop, because an election also delays the feed.

**Fix, in part.** An election does not stop the process. So each member now watches its own clocks, and treats an absence of over 1 s as it does its start.
The wall clock counts too, since a restored machine's other clock goes on from the snapshot. An absence during the catch-up after an outage also begins a stint, which it did not before.

A lower limit would make stints of a busy machine's stalls. But a stall moves both clocks alike, so a wall clock that gains 10 ms on the other counts as an absence too.

**Test.** `stints::a_member_whose_wall_clock_shows_that_it_has_missed_time_begins_a_stint`, which failed before. It makes the clock leap. No real machine was restored.

**What stays** are two runs that look alike. Members A, B and C have the witnesses 1, 2 and 3, and A leads. At time `t`, C and witness 1 fall silent for good.

- In the first run, nothing else happens.
- In the second, A, B and witness 2 are copied with their memory at `t`. They sign one more epoch with witness 1, while witness 3 hears nothing. They are then put back with their clocks, which are still right to within 250 ms, and other trades arrive.

From `t` on, A and B have the same memory and inputs in both, and witnesses 2 and 3 show the same registers. They must sign on in the first, since a silent member and a silent witness may cost only time. In the second that signs the epoch twice.
A stint whenever a witness is late would not tell either: witness 3 was late in the lost history, which would so have begun the very same stint.

If both clocks ran on instead, the first run has a stall of that length. A stint after every short stall would give `rewritten` to each reader whose place is only an epoch within it.
All this holds only without the hypervisor's generation ID, which changes at such a restore where a machine has one.

**Cost.** A stall of all members for over 1 s now begins a stint. A place that is only an epoch within that stall gets `rewritten`.
