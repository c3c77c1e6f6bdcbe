# A publisher that was added again repeated its rows

An independent model tester of publishing found it. After `revoke` and `add` under one name, `--resume` started at row 1.

**Cause.** Revoking forgot the streams.

**Fix.** Their names and counts are kept under the publisher's name, and the leader refuses to resume them, giving the count. Truly continuing them would need a new kind of log entry, which would stop nodes that are not yet upgraded.

**Test.** `streams::a_readmitted_publisher_cannot_resume_its_earlier_streams_at_row_1`.

**Cost.** A section at the snapshot's end, which the last version ignores.
