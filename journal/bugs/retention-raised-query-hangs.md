# A query for history that nobody has got neither a result nor a refusal

- **Found by** independent model testers of history and of relays: after `retention_s` was raised, and with one member down.
- **Cause.** A file was gone only once every upstream had called it expired. Until then its task waited without end.
- **Fix.** It is gone if it has expired at a majority, or all have denied it. An exchange node's "missing" is a denial, but for the two newest pages, so it says "busy" while it starts or hopes to fetch the file. A relay passes on
  what is gone as "expired". Otherwise the query is refused as busy, 2 s after its file was first wanted if a try has failed, and after 20 s in any case.
- **Test.** `feed/tests/network/waits.rs` and `relay/tests/relay/waits.rs`.
- **What failed.** At first a member that was refilling its disk said "missing" too. An independent model tester showed that a relay with that one upstream then ended queries.
- **Not taken.** A relay could say "busy" while it hopes for a file. But a restored exchange waits for each relay's denial, while that relay would wait for the exchange.
- **It held up others.** A waiting query kept the one job of a subscriber by datagram. Its job now gives up its place while it waits, and the query gets another when the file has come or the wait is over.
  Giving the job back until the next epoch had been tried: the query then never went on while the feed stood still. A waiting task now only looks for its file, where it was proven again every 100 ms.
- **Cost.** If only a member that is down keeps longer than the others, a query for that history is refused as gone.
