# A cut of 5 s stopped a relay from sending anything for over 15 minutes

- **Found by** an independent model tester of crowds.
- **How it showed.** Ten subscribers with `EVERY 5s` were cut off for 5 s. Neither they nor a joiner had another result, `link_bytes_per_second` was 1, and `/readyz` passed.
- **Cause.** Unanswered marks lower the rate to a multiple of what live updates need. An update of over 32 epochs is proven as a job, and jobs were not counted, so the need was 0. One datagram at one byte a second then put the thread in debt for over 20 minutes. Only an echo could end the silence, and none could be asked for.
- **Fix.** Live jobs count as need. The rate has a floor of one datagram in 90 ms, and silence does not take it below what the link has lately passed. A silence ends with the marks that showed it, and a link without enough marks returns to the usual rate. `/readyz` fails while a live thread has been behind for 10 s.
- **Test.** sim/tests/subscriber/long_steps.rs, and `a_relay_that_sends_nothing_is_not_ready` in relay/tests/relay/overload.rs.
- **Cost.** A narrow link whose subscribers all have long steps is measured afresh at each step.
