# Empty WebSocket messages kept a native subscriber from every other relay

- **Found by** an independent model tester of lies to the clients.
- **How it showed.** A relay sent empty messages or fragments without a pause. No result came in 30 s, and Python gave not even `stale`.
- **Cause.** Reading went on until it had bytes, and only pings and pongs made it yield.
- **Fix.** One poll reads the connection once, whatever that brings. The case for pings is gone.
- **Test.** `one_poll_reads_only_a_little_of_a_flood_that_holds_no_bytes` in client/src/websocket.rs.
- **Cost.** A large message takes a poll for each 128 KiB.
