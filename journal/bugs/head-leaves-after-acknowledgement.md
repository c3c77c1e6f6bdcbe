# Relays could see a head over 500 ms after its trades were acknowledged

- **Found by** an independent model tester, with the members starved of processor time: in three runs of six a head showed 0.8 to 1.0 s after the acknowledgement. It was put down to starvation, which nothing can bound.
- **Cause.** The order was wrong too. Offering a head only queued it for the thread that sends to relays, and another thread acknowledged at once. Whenever the first got no processor, the acknowledgement overtook the head.
- **Fix.** A trade is acknowledged once its head has been handed to the sockets of all who follow the leader. One that has no room is not waited for, so no relay can hold acknowledgements back.
- **Test.** `members::no_trade_is_acknowledged_before_its_head_has_left_for_the_relays` in the command's tests stops that one thread of a real node. It failed before.
- **Cost.** An acknowledgement waits for one more thread to wake, and for a head to be written to each relay.
