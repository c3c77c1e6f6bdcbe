# A relay that once reached itself never dialled that upstream again

- **Found by** an independent model tester of the relay.
- **How it showed.** After a balancer had led to the relay itself for 2 s, it stayed unready and logged nothing.
- **Cause.** The link ended for good on that refusal, which is not even signed.
- **Fix.** It is logged once, and dialled again with the slow backoff.
- **Test.** `an_address_that_once_led_to_the_relay_itself_is_dialled_again` in feed/tests/network/upstreams.rs. A first version passed without the fix, since its proxy dropped the refusal.
- **Cost.** A relay that lists itself calls itself every 8 s.
