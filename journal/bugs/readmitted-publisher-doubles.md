# A publisher that was added again repeated its rows

An independent model tester of publishing found it. After `revoke` and `add` under one name, `--resume` started at row 1.

**Cause.** Revoking forgot the streams.

**Fix.** Their names and counts are kept under the publisher's name, and the leader refuses to resume them, giving the count. Truly continuing them would need a new kind of log entry, which would stop nodes that are not yet upgraded.

**Test.** `streams::a_readmitted_publisher_cannot_resume_its_earlier_streams_at_row_1`.

**Cost.** A section at the snapshot's end, which the last version ignores.

**Still open,** as an independent model tester of recovery found: a name that was revoked under 0.2.0. Its snapshots keep nothing of a revoked publisher, so the upgraded ledger is the same as if the name were new,
and refusing every new name would end `--resume` for all later publishers. `a_stream_whose_publisher_the_release_before_has_revoked_is_not_published_again` in `ledger/streams.rs` is the expected failure.
