# What a subscriber cannot know

These faults stay open. Each has a test that is expected to fail. The sections on receipts and recorders are superseded by [fewer-false-rewrites](fewer-false-rewrites.md).

## All of its clocks pause

In one run, a machine is paused for 10 s with all its clocks, and its relay is 10 s late from then on. In the other, nothing happens. Until the next nonce is answered, the subscriber reads the same bytes at the same clock readings, so it must give the same verdicts.

Only the length of that time can change. It was four minutes, and is now 55 s. **A nonce on every renewal, with a bound that lasts 45 s, was tried.** It failed 13 of the simulator's 315 short tests.
Some only count nonces or packets. In others, results were still not fresh after an outage of the exchange had ended, a held nonce spoilt a good bound, and a failover took 3.5 s. That is a common harm in exchange for a rare one that it only shortens, so it was dropped.

**A second try kept every unlapsed bound,** each for 45 s, and went by the lowest. That deletes both rules by which a bound yields. Timers must be set again as of the instant before a bound lapses, or queries turn stale at each lapse.
A nonce rode on every renewal, or went alone after 30 s. False freshness then ended within 45 s, and all the subscriber's tests passed except three: two count nonces, and one is the paused run itself.

But 25 of the 74 long tests of crowds failed, and one quick one. Most missed by a little, and no control shows how many any change of timing would move. Some costs look real:

- Where 59 of 60 relays hold nonces, up to 14 subscribers turned stale, against 2.
- After a halt of 20 s, subscribers sent up to 28.7 packets in the busiest second, against 22.8.
- The longest wait when a region is lost was 2.58 s at p99, against a limit of 2.

**The third try is what runs.** It keeps the list of bounds, and has four more rules. Each keeps the extra nonces from disturbing delivery.

- A bound proves freshness for 55 s, but says when to expect results for 240 s.
- A query turns stale when the last bound that shows it young lapses. That is a maximum over the list, so no timer is set again at a lapse.
- A nonce rides on each renewal, and nothing is done if it is lost or slow. Only 30 s after the last answer is one insisted on.
- While results are overdue, that nonce waits until 8 s before the lapse, since it would fare no better than they do.

Without the last rule, and with slow answers to riding nonces heeded, 15 of the 74 long tests failed, and a halt of 20 s drew 21.3 packets in the busiest second, against 14.3.
As a control, the unchanged code played 14 of those tests on six other seeds, and failed 6. So most small misses are the luck of the seeds.

With all four rules, 6 of the 74 failed. The fix added eight lines to `known-misses.txt`, and raised three.

| Figure | Before | With the fix | Reading |
|---|---|---|---|
| Stale subscribers where 59 of 60 relays hold nonces, in two runs | At most 1, and 2 | 8 and 7 | A real cost. The search for the one honest relay takes minutes, and results are now not fresh after 55 s of it |
| Packets in the busiest second there, in four runs | Within 11 and 21 | 14 and 12.5; 23.5 and 21.6 | A real cost, probably because all begin to search within a shorter time |
| Seconds to recover after a link carried a third of the demand | 12.1 | 15.6 | Partly luck: the control took 14 |
| Seconds to recover after swamped machines | Within 5 | 7 | Partly luck: the control took 6 |
| Subscribers not at the one relay that does not slip | Within 1 | 2 | Luck: the control had 2 |
| Seconds to recover after a halt of 20 s | Within 9 | 9.3 | Probably luck: it was 10.7 until a recent fix to trains |
| Share late while stopped readers catch up | 0.183 | 0.275 | Unproven. The control reached only 0.148, although the same figure on far paths reached 0.39 in 20 seeds with no such change |

No row was played on 20 seeds, so these readings are judgements. An independent model tester checked the lines against the logs and found them fair, the last one least so.

## Time passes after the verdict

A process can be stopped between its last reading of the clock and its write, and a pipe can hold a line for any time. A further check only moves that gap. A backlog in a pipe or a socket is [noticed](bugs/results-age-in-a-pipe-or-socket.md), but not the first result that a reader leaves there.

## A kill comes between an effect and the cursor's write

A kill just before the application's effect and one just after it leave the same cursor. The next run must repeat the result or skip it, and it repeats it. A place that is stored with the effect has no such gap.

## A JavaScript function loses a race

Take `async function f() { return (await client.next()).value }`. In one run its caller awaits it and uses the event. In the other the caller has raced it against a timer, and the timer has won. In both the client sees one `await`, one read of `value`, and then another `next()`.
That call must give the following event in the first run, and the same one in the second. Only an acknowledgement by the program could tell them apart, and released programs give none. A `signal` is that word, for those that race.

## A receipt outlives its history

In one run a recovery later gives the receipt's result up, and in the other none does. With the `feed.toml` from before, `verify` reads the same two files and has no network. With the file that `recover` writes, the receipt fails, since its key is retired.

## A recorder picks the instants

In one run an honest subscriber has zone rules that have since changed. In the other a recorder subscribes at those same instants by choice. The two files are equal, byte for byte, and the first must go on verifying.
So both pass, and each such result is given only under a query that it truly answers.

## A second opinion

An independent model tester tried to tell each pair of runs apart, mostly by reading. It could not for a kill before the cursor's write, a removed output, a lost race, a cursor of 0.1.0, a recorder's zoned instants, a place with only an epoch, or the silence of `ON CHANGE`. It could for these, which have been fixed since:

- A recording of 0.3.0 across two restarts lacks two epochs that a hash in the file covers. It found them in 2,894 tries.
- Two heads of one epoch have different stints, so `verify` could go on past them and still fail at the end.
- A native `Promise.race` gives `then` other callbacks than compiled code does.
