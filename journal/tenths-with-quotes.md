# Two tenths, the far crowd and 2 million, with witnesses and quotes

**Problem.** Release 0.5.0 [held nobody of 2 million](where-the-time-goes.md), and nobody of [a far crowd of 200,000](a-million.md#the-harder-crowd). Since then the exchange waits for witnesses, live results are proven from quotes, and the relays' queues have changed.
One machine cannot hold [a tenth](a-tenth.md) of the first, or give the second's relays machines that are half busy. These are the questions for separate machines.

1. Does a tenth of `scale.toml` meet its goals with witnesses 10 ms from the members, and with them 40 ms away?
2. Does a tenth of `crowd.toml` meet its goals on relays whose machines are half busy, and what causes each miss?
3. Do the far crowd of 300,000 and the 2 million then pass, and where does their time go?
