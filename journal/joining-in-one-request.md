# Joining in one request

## The problem

A browser spent a round trip each on TCP, TLS, the upgrade, a nonce and its queries, and often one more on TCP's slow start. No query may start before [a nonce has been answered](queries-first-learn-the-present.md), and a query has no cursor until then.

## The decision

**A first Want offers its queries, and the relay foresees their cursors.** The start is a function of the nonce, its proof and the query. The subscriber used to draw its place in a spread at random, and now takes it from the nonce.
A relay sees the nonce and chooses the spread, so it can pick the delay. That was always bounded by a step and a second, and still is.

**The subscriber then sends the Want that it always sent.** So the verifier accepts nothing new, and the search has no new state. The relay keeps what it has begun if that Want agrees, and otherwise drops it.
A contact is offered queries once. If another answer has started them, its updates may be for another start, so a failure of one blames nobody.

**An offer is an entry that a relay of 0.5.0 refuses.** Its id is one that no query has, so the subscriber skips the refusal, however late it comes.

**A page's URL repeats the stream's first bytes.** A relay that reads them skips them in the stream. So nothing is negotiated, and an old relay or a proxy that drops the query costs only the round trip.

## What each part gains

These are 2,000 simulated joiners with two lists of 15 symbols, on paths of 20 to 150 ms with 0.5% loss. The figures are judged first results in milliseconds, p50 and p99, from one seed.

| | Datagram | TCP | Browser |
|---|---|---|---|
| Before | 293, 1,100 | 295, 670 | 483, 942 |
| Offers alone | 205, 1,041 | 205, 470 | 382, 743 |
| With the URL | | | 299, 611 |
| With a repair of the first train after one round trip | 205, 570 | | |

Offers hardly moved the tail by datagram. That was a first train of one packet, or the Want for it, being lost: a joiner waited 600 ms for a relay that might be reading its disk. A relay that is at work ignores a repair, so one can go early.

Real processes had 1,200 subscribers of the audience's first three groups, who stayed for 5 to 8 s, at 20, 60, 100 and 150 ms with 0.5% loss. Half were browsers. In one run of each, the first result's p50 fell from 517 ms with 0.5.0 to 379, and its p99 from 1,896 to 1,306.
Those include the aligned queries' own wait, and quotes differ between the two builds too. Without that wait, the judged p99 is now 715 ms over all paths together.

## What it costs

In the sweep's crowd of twice the processors' capacity, the share not held by datagram rose from 0.356 to 0.368 with offers, and to 0.380 with the early repair. That repair is now left out if home says that it is busy.
A relay that is behind or busy also starts no offers, since their windows would share the time proof's place ahead of its live updates. That rule is from reading, and its gain was not measured.

## What was rejected

- **An extension of the Want.** A relay of 0.5.0 drops such a datagram in silence, and the upgrade test has new subscribers use old relays.
- **Guessing the start from the subscriber's wall clock.** It needs no change of the relay, but the nonce is committed an unknown number of round trips later.
- **`Sec-WebSocket-Protocol` in place of the URL.** It stays out of logs, but Chromium fails a connection whose server does not echo it.

## A bug that it showed

On a path of 1.4 s, a stream to home's own relay took over because it answered a nonce while home's was overdue. Its nonce was the older of the two, and had taken twice as long. A relay now wins so only with a nonce that is no older than home's.

## What offers cost a crowd on starved cores

5,000 browsers of `audience.toml` joined in 5.5 s, with the relay, the exchange and the swarm on the same three cores of a busy host. Each block's runs alternated.
Those who turned stale before a first result had waited for a seat: the metric `waiting` reached 500 to 2,500. With release builds they were 2,471, 458, 28 and 1,023 at `6dc25329`, and 0, 0, 0 and 285 with 0.5.0.

| Dev build | Seconds that all joiners spent in the queue |
|---|---|
| Before `d3992851` | 13,243, 6,184, 11,925, 8,850, 10,241 |
| The same, and nothing lingers | 10,262, 4,160, 7,108, 4,706, 7,874 |
| The same, and the relay starts no offers | 4,589, 1,778, 3,532, 7,350, 1,717 |
| With `d3992851`, which starts none while the relay is behind or busy | 4,263, 7,995, 4,351, 4,998, 5,498 |
| The same, and the relay starts no offers | 2,294, 1,651, 4,490, 5,737, 1,708 |
| With `d3992851`, again | 7,659, 9,168, 917, 2,913 |
| The same, and it starts none while anybody waits for a seat | 1,611, 4,661, 2,858, 3,256 |

So offers lengthen the queue, and lingering may too. The guess is that a first window that leaves with the time proof counts as live load, from which admission works out its seats.
The last rule won two rounds and lost two, so it was not kept. Measure it again on a relay with cores of its own.
