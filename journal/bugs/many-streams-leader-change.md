# Waiting runs took running ones' seats at a new leader

An independent model tester of publishing found it. Of 100 runs, 13 to 34 failed at one change of leader, and could not be resumed.

**Cause.** Seats went to whoever came first, and the newcomers then erased the others' acknowledgements.

**Fix.** A reconnection always has a seat, and a new stream gets one only from a node that leads. See [backfill-kills-live-stream](backfill-kills-live-stream.md).

**Test.** `streams::a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why`.

**Cost.** More than 64 streams can run for a while after a failover.
