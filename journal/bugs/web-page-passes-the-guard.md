# On a private address, a foreign page passed the guard and took every subscription

- **Found by** an independent model tester of `serve`.
- **How it showed.** Chromium's `no-cors` requests were served, and 19 of 30 honest queries got 503.
- **Cause.** The guard relied on `Sec-Fetch-Site`, which browsers send only to loopback and by TLS. A subscription also kept its seat for 10 s with no reader.
- **Fix.** Without that header, a browser must name a page of the server's own host. A subscription that nobody reads yields its seat.
- **Test.** `strangers_mistakes_and_requests_past_a_limit_are_refused` in cli/tests/commands/serve/requests.rs. `a_subscription_that_nobody_reads_yields_its_seat` has the seats.
- **Cost.** A URL typed into a browser is refused too, over plain HTTP to another machine.
