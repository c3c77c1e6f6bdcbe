# Open in part: on a far path, a query went back and forth between a stream and trains

- **Found by** an independent model tester of the fixes of relays. Release 0.4.0 has it too.
- **How it showed.** With a steady round trip of 360 ms and no fault, a `count` of 277 idle symbols got 35 `stale` events and opened 17 connections in 45 s.
- **Cause.** Its live updates were small, so it left the stream as soon as it was on time. A new lease by datagram takes two round trips, and the catch-up for those was six times as large for each epoch. Trains lost ground on that, until the query took a stream again.
- **Fix.** A query does not leave the stream of a relay that is 300 ms or more away.
- **Test.** `a_far_query_that_has_needed_a_stream_stays_fresh` in sim/tests/subscriber/progress.rs.
- **Cost.** Such a subscriber keeps a connection.
- **Still open.** A query takes a stream only after its trains have lost much ground, since the count of trains starts again while results are on time. The tester's script still fails, with 6 `stale` events, and its last train comes after 8 s.
  At 560 ms the simulator also shows later episodes, which were not traced. `known_issue_far_trains_that_lose_ground_are_left_in_time` expects that failure.
