# An archive with a full disk deleted epochs that it had synced

**Found by** an independent model tester of the operator's tools. After a restore, a verified result lacked ten trades from a second before the disk filled.

**Cause.** The journal of the newest epochs reused two files in turn. It waited for the forest to sync a page, but not for a page that could not be written. A start also replaced the open page's file.

**Fix.** Each page and each start gets a file of its own. The archive deletes one only when it holds that page's trades, and they are synced.

**Test.** `archive::a_full_disk_takes_no_epoch_that_it_had_synced` in the feed's suite.

**Changed later.** The archive went on recording a head whose epochs it could not store, as evidence that they were signed. That held `recover` until the operator gave the archive up, so it [no longer does](full-witness-confirms-unstored-page.md).
