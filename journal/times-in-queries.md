# Fixed intervals, and bars at a time of day

**A settlement price** could be had as the first result of a sliding query, but its recording then showed a `WINDOW` and an epoch, and each client would have had to
work those out and unsubscribe. `DURING` is in the grammar instead. The text in a recording is then the whole question, every client only subscribes, and relays and proofs see an ordinary first window.

**Bars at 09:30 New York** are a fixed step apart except twice a year.

| Option | Why not |
|---|---|
| Offsets only, as `09:30 -05:00` | Daily bars are an hour off for half the year, with no warning. Kept for those who mean it |
| Refuse a named zone unless the step divides an hour | Refuses the daily bar, which is the point |
| End the query when the clocks change | Right, but stops a running program twice a year |
| Uneven steps in the proofs' schedule | Touches every pass of prover and verifier |
| **Begin the subscription anew at the first result that moves** | A wrapper of 50 lines, and one more first window. Relays never look a zone up |

The price is the zone database in every client, so that a container or a browser needs none of its own.
