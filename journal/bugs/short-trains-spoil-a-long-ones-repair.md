# A query of every epoch kept a larger one's trains from being repaired

- **Found by** the simulator, while [a first window](window-never-comes-without-tcp.md) was traced.
- **How it showed.** A list of trades took 13 datagrams each second, behind a link whose queue held 6 or 11. Alone it was fresh. Beside a `count`, 0 to 23 of 30 results were, also where TCP passed.
- **Cause.** A relay filled only the holes of its last train, and a subscriber forgot a train once a later one had come. The `count` always came before the holes were asked for, so the whole train was sent again, and overflowed the queue again.
- **Fix.** A relay fills the holes of its last train of several fragments. A subscriber keeps such a train until its request has gone unanswered, or 64 more have come.
- **Test.** `steps_that_overflow_the_queue_stay_fresh_beside_a_query_of_every_epoch` in sim/tests/subscriber/slow_links.rs.
- **Cost.** A small update that is lost with a long train's end is repaired only after that train.
- **Left.** Behind a queue of three datagrams, such a query still falls behind if TCP is blocked.
