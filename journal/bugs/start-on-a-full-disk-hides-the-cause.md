# A node that could not open its history exited without the cause

Seen ten times by an independent model tester of the exchange: a start on a full disk said only "the signing thread has stopped".

**Cause.** The failed job's reply channel closed before the thread had reported its error, and the first error reported is the one shown.

**Fix.** The caller waits for the thread's queue to close, which happens after the report.

**Test.** `disks::a_node_that_cannot_open_its_history_names_the_cause` makes the thread slow to end, and failed before.

**Cost.** None.
