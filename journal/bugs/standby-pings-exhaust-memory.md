# A relay aborted a native subscriber by pings

- **Found by** an independent model tester of lies to the clients.
- **How it showed.** A standby sent pings and read nothing. The subscriber grew by 1.2 GB in 20 s.
- **Cause.** Each ping added a pong to a buffer with no limit.
- **Fix.** That buffer takes 1 MiB.
- **Test.** `pongs_that_the_peer_does_not_read_take_bounded_memory` in client/src/websocket.rs.
- **Cost.** None.
