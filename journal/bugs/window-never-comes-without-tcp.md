# Where TCP was blocked, a large first window never came

- **Found by** the simulator, as what [an earlier fix](slow-link-repeats-first-window.md) had left. An independent model tester of clients found the worst case on real processes at the same time.
- **How it showed.** A lone query with a window of 1 MB had no result after 150 s on an idle line of 3 Mbit/s. Beside a live query the window came, unless the line's queue was shorter than a train.
- **Causes.** There were four.
  1. After eight trains, or one slow one, a query moved to a stream. Only two other ways to a stream had a way back, and the search then kept to streams too.
  2. A request for a train's holes also let the relay send the next train. After that it no longer filled the holes, so a train that needed two repairs was started again for ever.
  3. A repair or a nonce that left while a train was coming named no holes, and started it again too.
  4. The window made the live query late, another relay won that, and the move threw the train away.
- **Fix.** One function moves a query to a stream, and every such query returns if that does not open. From then on queries keep their trains, and a connection is only tried beside them, every 8 s, until one opens.
  Holes no longer ask for the next train, and each request for something late names them. An old home can be a [carrier](../carrier.md) of trains.
- **Test.** Those of sim/tests/subscriber/slow_links.rs that block connections. The tester's script gives the window in 5 s, as its control does.
- **Wrong guesses.** The races between relays had been taken for the whole cause. With the carrier alone, no window came behind a queue of 100 ms or less. Trying a stream again by moving the query there, at ever longer pauses, cost 1.5 s each time, and made a window stale after one lost request.
- **Cost.** After a repaired train, the next leaves a round trip later. A path that lost one handshake keeps to trains until the next try has opened.
  In the sweep, one listed figure was mended. One rose on its six seeds, from 5.2% to 23%: the share of late results while stopped readers catch up, by datagram on a far network. On seeds 100 to 119 its mean is 10.0% before and 10.6% after, and its worst 39% and 31%.
  In the worst of the six, the relays' rates stood at 1.6 to 3 times their links, so the readers' catch-ups filled those for 1.5 s before the marks had lowered the rates.
- **Left.** A subscriber asks for holes at most four times a second, so a queue of three datagrams passes about 17 kB a second. An update of over about 50 kB fits no train, and needs TCP.

These are the seconds for a window of about 2 MB behind 150 kB/s, in the simulator, with round trips of 2 ms. *Never* means not within 90 s.

| Queue | Alone, one relay: before | After | Beside a live query, four relays: before | After |
|---|---|---|---|---|
| 20 ms | Never | 105 | Never | 112 |
| 50 ms | Never | 56 | Never | 53 |
| 150 ms | Never | 21 | Never | 19 |
| 300 ms | Never | 14 | 23 | 16 |
| 2 s | Never | 15 | 27 | 16 |
