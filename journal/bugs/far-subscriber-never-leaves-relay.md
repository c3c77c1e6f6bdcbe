# A far subscriber by TLS never left a removed relay

- **Found by** an independent model tester of the clients.
- **How it showed.** At a round trip of 280 ms it stayed for good, and never returned to its preferred relay.
- **Cause.** A successor must answer a nonce promptly, and the nonce was made before the connection's handshakes.
- **Fix.** If the first answer on a connection is slow, a second nonce is sent on it, and that one is judged.
- **Test.** `a_far_subscriber_by_stream_returns_to_its_preferred_relay` in sim/tests/subscriber/exits.rs.
- **Cost.** One more nonce.
