# A slow handshake blocked a failover

- **Found by** an independent model tester of the clients.
- **How it showed.** By `wss://` at a round trip of 300 ms, a frozen relay was left after 12 s. Chromium, which delays each WebSocket by seconds once many have failed, took 15 to 43 s after an outage.
- **Cause.** In a silence, a connection that had brought nothing was given up after 970 ms. At most four were open, so each also made room within about a second.
- **Fix.** If home's connection took over two thirds of that time, the next ones get 5 s, and twenty may be open. That left 11 s where home is near and the others are far, so a search's first connection gets 5 s too, and later ones at doubling intervals.
- **Test.** `a_slow_handshake_is_waited_for_when_home_freezes` and `far_relays_are_waited_for_when_a_near_home_freezes` in sim/tests/subscriber/exits.rs.
- **Tried.** At first any connection counted. After a halt, relays let connections wait and then turn them away, so a crowd kept twenty each and recovered 0.2 s later (`the_exchange_halts_for_three_seconds`).
  Always keeping one such connection opened 228 leases for 200 subscribers after a cut, where 220 are allowed. Doing so where datagrams work opened 469 for 1,200, where 300 are.
- **Cost.** Such a subscriber opens more connections together when a cut ends. If the first far relay is silent too, it waits 13 s, which `a_far_relay_is_waited_for_after_a_silent_one` expects. Only a finished handshake would tell a far relay from a cut, and neither the drivers nor a browser report one. Chromium now takes 2.7 to 5.1 s, which is its own delay and which no page can lift. js/test/package.test.js expects that failure.
