# Queries first learn the present

## The problem

A signature shows that the exchange once signed a result, and not that it still stands by it. Three kinds of query never met the present history: one that ended with an old result, one that every relay refused, and one that had already been answered.

## The decision

**A query starts only once a nonce has been answered, and ignores updates that were signed well before that.** A history that was given up has signed nothing since.
The allowance is 32 epochs and a second, because relays use a costly proof again for 32 epochs. Only a rollback within those few seconds can slip through, and a live subscriber would have taken the same result.

**A mark with no updates of its own is checked by a hidden query.** It asks for the market's count in the newest epoch, as if it resumed from that mark. All the rules for timelines and stints then apply, in the one place that has them.

## What was rejected

- **A stamp in each time proof.** It is exact, but it changes the feed's and the subscribers' protocols, relays would have to upgrade first, and a missed stint would still need a request of its own.
- **Holding results until the nonce's answer.** It saves a round trip, but a long replay fills the queue first, and results would have to be taken back.
- **Falling back after a timeout.** A relay can cause one. A user who must read the past during an outage says so with `unconfirmed`.
