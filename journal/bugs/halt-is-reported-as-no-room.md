# After a halt of the feed, a subscriber was told that a relay had had no room for 20 s

- **Found by** the simulator, whose list of misses excused it.
- **How it showed.** One or two of 1,800 subscribers on streams had a refusal after a halt of 20 s, although all were on time again within a second.
- **Cause.** One word to wait started the subscriber's own timer, which only an update could stop. The halt then ran the timer out.
- **Fix.** The refusal is reported only if a relay has said to wait again, at least 10 s after the first time.
- **Test.** `the_exchange_halts_for_twenty_seconds` in sim/tests/crowds/passing.rs, where a refusal can no longer be excused.
- **Cost.** None.
