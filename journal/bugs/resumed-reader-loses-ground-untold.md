# A resumed reader of `serve` lost ground and was not told

- **Found by** an independent model tester of clients.
- **How it showed.** Its results aged from 4 s to 20 s with no `stale` event.
- **Cause.** Only a reader that had had a fresh result could turn stale by its own pace.
- **Fix.** As in the client, it is told once a result is a second older than its youngest.
- **Test.** `a_reader_that_resumes_behind_another_and_loses_ground_is_told_that_it_is_stale`.
- **Cost.** None.
