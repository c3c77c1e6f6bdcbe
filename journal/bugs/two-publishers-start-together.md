# Two publishers that started one stream together both published it

An independent model tester of the publishing fixes found it. A job and its standby, each with its own publisher, started the same input at once, and every row was signed twice.

**Cause.** The leader compared a first batch only with streams whose rows it had applied, which takes some milliseconds.

**Fix.** The leader also remembers the first batches that it has passed to its sequencer. It checks, notes and passes a batch on without waiting in between, so a note never stands for rows that a lost connection kept back. The notes end with its lead.

**Test.** `publish::repeats::of_two_publishers_that_start_one_stream_together_only_one_publishes_it` fails without it.

**Cost.** None.
