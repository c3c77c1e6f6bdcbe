# Two equal queries swapped their places

- **Found by** an independent model tester of the clients.
- **How it showed.** After one was unsubscribed, the next run skipped 25 results of one and repeated 25 of the other.
- **Cause.** Twins are matched by order, and an ended query was stored after the live ones. A twin with no place yet was left out of the matching too.
- **Fix.** Each query keeps its rank in the stored list.
- **Test.** `equal_queries_keep_their_own_places_whichever_is_removed_or_added_again` in client/tests/cursor_file.rs. A JavaScript test that expected the old order now expects the new.
- **Cost.** None.
