# Two runs that waited for the exchange both published one report

- **Found by** an independent model tester of publishing.
- **How it showed.** A job exported the same trades under a title with the time, and ran `--resume` twice during an outage. 1,000 rows became 2,000 trades.
- **Cause.** The exports had different names, and each run looked for a like stream before the other had a row.
- **Fix.** A run locks its path's note from before it looks until its first row is acknowledged. The next then sees what it would have seen after it.
- **Test.** `publish::resuming::runs_of_two_exports_that_wait_for_the_exchange_together_do_not_both_publish`.
- **Left.** Runs of different paths or machines, or beside a read-only `publisher.toml`. One lock for the publisher would make parallel backfills start one by one.
- **Cost.** A run takes over from another only once that has had a row acknowledged, or has ended.
