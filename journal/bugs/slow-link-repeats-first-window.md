# On a slow link, a first window beside a live query was fetched many times

- **Found by** an independent model tester of the fixes of relays.
- **How it showed.** One `watch` had a first window of about 3 MB and a live `count`, with four honest relays behind one link of 150 kB/s. The window took 69 to 90 s and 10 to 13 MB in six runs. Release 0.4.0 took 36 to 56 s and 5 to 8 MB in five. Without the `count` it took 18 s.
- **Cause.** There were three. A large piece made the `count` late, another relay won that, and the move threw the piece away. A candidate's train moved the window's cursor from under the piece. And a window that came by train never reached a stream, since each move started the count of trains again.
- **Fix.** The old home stays as the window's [carrier](../carrier.md). While a piece is under way, others are asked for that window only by stream, and at a joiner's pace. Beside other queries, a window whose trains have taken 1.4 s moves to a stream.
- **Test.** `the_window_is_fetched_once` and `a_window_whose_trains_overflow_the_queue_takes_a_stream` in sim/tests/subscriber/slow_links.rs.
- **Wrong guesses.** The carrier alone seemed enough in the simulator. Only real processes showed the third cause. Which earlier fix had made things worse than 0.4.0 was not isolated.
- **Cost.** A subscriber can hold a second connection during a first window. Where TCP is blocked, each try of a stream holds the window up for at most 1.5 s, and the pauses between tries double.
- **Left.** Where TCP was blocked, relays still raced with trains, until [a later fix](window-never-comes-without-tcp.md). Behind a queue of under 100 ms, a result of the live query waited up to 6.2 s in the simulator.

These are the seconds for a window of 4 MB, with real processes, four relays and a `tbf` of 150 kB/s. The link alone needs 27 s. Each figure is one run, on a busy machine.

| Transport and queue | 0.4.0 | Before the fix | The carrier alone | The whole fix |
|---|---|---|---|---|
| Datagrams, 50 ms | Over 120 | Over 120 | 33, 42, 43 | 32 |
| Datagrams, 300 ms | 89 | Over 120 | 55, 92, 100, 100, over 120 | 29, 34, 35 |
| Datagrams, 2 s | 49 | 38 | 39, 40, 43 | 28 |
| Streams, 50 ms | 64 | 89 | 39, 39 | 32 |
| Streams, 300 ms | 59 | Over 120 | 30, 32 | 29 |
| Streams, 2 s | 55 | 93 | 32, 35 | 30 |
