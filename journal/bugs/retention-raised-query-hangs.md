# A query for history that nobody has got neither a result nor a refusal

- **Found by** independent model testers of history and of relays: after `retention_s` was raised, and with one member down.
- **Cause.** A file was gone only once every upstream had called it expired. Until then its task waited without end.
- **Fix.** It is gone if it has expired at a majority, or all have denied it. An exchange node's "missing" is a denial, but for the two newest pages, so it says "busy" while it starts or hopes to fetch the file. A relay passes on
  what is gone as "expired". Otherwise the query is refused as busy, 2 s after its file was first wanted if a try has failed, and after 20 s in any case.
- **Test.** `feed/tests/network/waits.rs` and `relay/tests/relay/waits.rs`.
- **What failed.** At first a member that was refilling its disk said "missing" too. An independent model tester showed that a relay with that one upstream then ended queries.
- **Not taken.** A relay could say "busy" while it hopes for a file. But a restored exchange waits for each relay's denial, while that relay would wait for the exchange.
- **Still open.** Until its refusal, a waiting query keeps the one job of a subscriber by datagram, whose other first windows wait that long. Giving the job back until the next epoch was tried:
  existing tests showed that the query then never went on while the feed stood still. `relay/tests/relay/waits.rs` expects the failure.
- **Cost.** If only a member that is down keeps longer than the others, a query for that history is refused as gone.
