# After a pause of the feed, a failover by stream took 6 to 10 s

- **Found by** an independent model tester of crowds.
- **How it showed.** The exchange paused for 0.5 s, and three of four relays froze meanwhile. Without the pause, subscribers reached the fourth in 0.6 s.
- **Cause.** Home's last word was that its feed was late, so the subscriber took the feed for halted, and dialled slowly. That word expired only by datagram.
- **Fix.** In a true halt, other relays still answer pings and connections. So the feed counts as halted only while the last of those has been answered.
- **Test.** `a_pause_of_the_feed_is_no_reason_to_wait_for_silent_relays` in sim/tests/subscriber/progress.rs.
- **Cost.** A subscriber whose ping is lost during a halt searches at the usual pace until its next connection.
