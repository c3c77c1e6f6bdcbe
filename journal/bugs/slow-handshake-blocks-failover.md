# A slow handshake blocked a failover

- **Found by** an independent model tester of the clients.
- **How it showed.** By `wss://` at a round trip of 300 ms, a frozen relay was left after 12 s. Chromium, which delays each WebSocket by seconds once many have failed, took 15 to 43 s after an outage.
- **Cause.** In a silence, a connection that had brought nothing was given up after 970 ms. At most four were open, so each also made room within about a second.
- **Fix.** If the last connection took over two thirds of that time, the next ones get 5 s, and twenty may be open.
- **Test.** `a_slow_handshake_is_waited_for_when_home_freezes` in sim/tests/subscriber/exits.rs.
- **Cost.** Such a subscriber opens more connections together when a cut ends. One whose home is near, and whose other relays are all that far, still waits 11 s. Chromium now takes 2.7 to 5.1 s, which is its own delay.
