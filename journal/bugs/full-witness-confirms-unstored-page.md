# A witness with a full disk confirmed a page that it had not stored, and dropped one that it had

**Found by** an independent model tester of the whole system. One witness was down, the other's disk was full across a page's end, and the members then lost their disks. About 960 to 2,200 acknowledged trades were in no query and not in `salvage`. Failing syncs did the same.

**Cause.** A page whose files could not be written was dropped, and the relay went on as if it were stored.

- The tail and the forest's checkpoint moved past it, so a restart never replayed the journal's part of it.
- The relay's word left out only missing files, and a page in memory does not count as missing.
- With no restart, nothing could hand the journal's epochs to a recovery.

**Fix.** Such files wait in memory, are handed to other nodes from there, and are written again. Until they are synced, no checkpoint or tail is stored past them, so the relay confirms nothing later.

**Not chosen.** Stopping the relay at that page is simpler. But it would end the feed for the relays that follow it, and nothing would expire to make room.

**Tests.** In the feed's suite, `archive::it_claims_no_page_that_has_not_fitted_although_smaller_files_do`, `nor_one_whose_sync_has_failed` and `it_hands_over_the_pages_that_have_not_fitted_and_stores_them_once_there_is_room`. All failed without the fix, and the tester's three scenes pass with it.
The forest's `a_write_that_fails_keeps_no_room` expected the failed pages to stay absent, and now expects all of them.

**Cost.** A relay with a full disk takes up to 256 MiB more memory, or five pages if that is more, and confirms nothing until all of those have fitted or expired.

**What stays.** Beyond that limit the relay keeps the oldest pages, which hold all that it confirmed, and has a gap after them. If the members lose their disks before it has filled that gap, those trades go to `salvage`. That was not run.

**The archive** told the members by the same tail that it had pages whose syncs had failed, so they let those expire, and a power cut then took the last copy. The same tester's script for that passes with this fix.

## What a tester of this fix found

Another independent model tester restarted such relays, and found four more faults. The scene of each passes now.

| Fault | Fix | Test, which failed without it |
|---|---|---|
| A relay stored its newest head although the epochs had not fitted, so after a restart `recover` waited for ever, and advised giving it up | The head is stored only with its epochs | `after_a_restart_it_shows_no_head_whose_epochs_have_not_fitted` |
| A regression: after a failed sync no tail is stored until the next page's, which led to the same wait | The same | The same |
| A listed relay deleted the journal of a confirmed page that was only in memory | It keeps that file. Keeping those of all unwritten pages would take the room that expiry frees | `nor_does_a_full_disk_take_what_an_ordinary_relay_has_confirmed` |
| A start on a full disk set aside the files that it could not store again, and so could not replay past them | The replay reads them all the same | The forest's `but_it_replays_those_pages_and_holds_them_in_memory` |

**Cost.** A relay that restarts after such a fault forgets the epochs that it had served and not confirmed. A recovery goes on without them, and subscribers who had them are told.

**Still open,** by that tester's reading. If the folder's record fits and the packs do not, a second start finds those files listed as it would a given-up history's, and its replay stops. Replaying every such file could revive that history, and telling them apart takes a new record.
The forest's `known_issue_so_does_a_second_start_if_they_have_not_fitted_in_between` is expected to fail. After a failed sync, a witness also confirms nothing until the next page's has succeeded.

**A third tester** found that a listed relay which restarts on a full disk deleted its open page's journal before it had written that again. It now keeps the earlier run's file, as an own relay does. The listed relay's test above covers it, and failed without that.
