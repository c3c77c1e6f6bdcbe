# A relay whose disk had failed said that it was ready

- **Found by** an independent model tester of the core.
- **Cause.** Health went only by the free room, and a failed write was only logged.
- **Fix.** While the last file could not be written, `/readyz` and `status` say so. Queries that need such a file are [refused as busy](retention-raised-query-hangs.md).
- **Test.** `relay/tests/relay/waits.rs`. **Cost.** None.
