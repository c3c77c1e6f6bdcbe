# The clients' tests of liars failed now and then

- **Found by** an independent model that ran CI on a clean clone.
- **How it showed.** js/test/failover.test.js failed about one run in eight, for want of a `rejected` event. No result was wrong. With six copies on three busy cores it failed 7 runs of 15.
- **Cause.** The test's. Each update that the client received was logged with its place. In the 3 failures of 150 traced cases, no false update for the due place had come:
  the liar had sent only true updates for other places, which a quarter of replays and skips are, and the client left for the honest relay once a result was overdue.
  In another, a starved client left the liar before its first result.
- **Fix.** The honest relay is frozen until the lie has been rejected, or the query is stale, and the liar lies only once it has served. The same race was in Python's
  test and in the page's, which now keep the honest relays away too. Every assertion stays, and lateness and silence must now also be seen as `stale`.
- **Test.** The file itself, which then passed 100 runs of 100, four at a time on cores that builds and other tests kept busy.
- **What failed.** A first trace on cores that ten clusters shared never ended: the honest relay could not keep up either.
- **Cost.** The file takes about 10 s longer.
