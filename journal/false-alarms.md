# False alarms: keeping a crowd's search from becoming the trouble

**The problem.** With [2 million subscribers](two-million.md), one late epoch set everyone searching, and the search kept everyone late.

## Reproducing it

`crates/sim/src/cases/tipping.rs` jolts a network that is 60% used. These figures are simulated, far, with 60 relays and 2,400 to 3,000 subscribers, in seconds until 99% are
on time. They are from the seeds on which the rules were chosen (100, 1 and 2); the tests use seed 0. *Never* means over 40 s.

There were two loops.

1. **Rebuilding falls behind.** With rebuilding as one thread among five, at 65% use, a feed that was 160 ms late cost 4.9 s, and one that was 1 s late never ended. No rule of the subscriber's
   cured a halt of 3 s, since stale subscribers must search. Giving rebuilding the processor first did, and the real relay now does that.
2. **A shared machine stays swamped.** When all subscribers share it, the relays' rates fall and their doors drop the searchers, so that mostly recovered. The bad case is a machine that only a ninth share,
   for which no relay slows down. That is how real subscribers are spread.

I expected the requests to be the load. Counting the packets of the bad state showed otherwise. For each subscriber and second there were 3.3 Wants and **6.5 fragments**, where 3 are usual: each relay
that was asked sent a catch-up and then pushed until it was told to stop. A third of the Wants were repairs, repeated after 120 ms on a path that took 440.

## Each change alone

Rebuilding on an equal footing, at 65%:

| Change | Feed 160 ms late | Feed 1 s late | All behind a queue of 600 ms, cut for 5 s |
|---|---|---|---|
| None | 4.9 | Never | 10.4 |
| Home answers a repair with `Late` | 0.7 | Never | 10.4 |
| Steps rationed until a result is a second late | 2.2 | Never | 8.4 |
| Relays that are as late as home do not answer | 3.5 | Never | 10.4 |
| No stream for 8 s where datagrams have worked | 4.9 | Never | 8.9 |
| All four | 0.7 | 15.5 | 8.1 |

A ninth on one machine, at 60%, with rebuilding first. Each row adds to the one before:

| Change | Queue 200 ms: feed 400 ms late | Feed 1 s late | Cut for 5 s | Queue 50 ms: cut for 5 s |
|---|---|---|---|---|
| None | 15.3 | 33 | Never | |
| The four above | 0 | 9.0 | Never | 19 |
| Repairs wait out the queue | | 2.6 | 12.7 | 19 |
| Only one slow cookie in four is answered | | 2.0 | 7.4 | 19, or never |
| An asked relay is on trial: one train, no pushes | | 2.1 | 8.5 | 9.7 |
| The same on two other seeds | 5.6–8.2 | 5.0–5.4 | 9.7–27 | 20, and never |
| While home is heard: a step a second, and losses count only once a query is stale | 0 | 4.2–5.9 | 10.5–14.3 | 14.5–26 |

## Tried, and dropped

| Idea | Outcome |
|---|---|
| Restraint only after a sign, such as home's late result | No better than a plain bucket of steps. One false alarm would also have delayed the next real failover to a second |
| A trial of one packet | No gain, and more moves |
| Asking for a train's holes at once | Worse: a tenth's recovery from a cut went from 11 s to 19 |
| Steps 300 ms apart after the first eight | A tenth of a second's gain, and one honest relay among 60 took 22 s to find |
| Forgetting first the relays that opened no lease | No gain |
| Staying with the only relay after it failed to verify | Worse, since repairs are budgeted and cookies' answers are not |

`Late` is an answer and is not pushed, because the relay would need a deadline of its own. I did not measure a push. A stream has no repair, and so hears no `Late`.

## Failover

With real processes the longest wait was 650 to 780 ms at p99, and 340 simulated. The simulated run displaced only 30 subscribers, so its p99 never met a lost first step, and its feed had no spikes.
The real feed was 50 to 60 ms late at every page's end, which held each subscriber's deadline up. Now one result raises the deadline by 30 ms at most, and none does that home had called late.
The first step follows the repair after 80 ms, not 120, and the next two after 120 ms, not 160. On one machine the p99 is now [432 to 440 ms](trouble-table.md).

## What is left

**A queue of 600 ms each way still tips over for good** once everyone behind it is stale, at times even after a cut of 300 ms. Any loss there makes a query stale. A stale subscriber must ask four relays a second
for two rounds, and with their cookies that alone is twice its usual packets. Only a change to that promise, or a shorter queue, mends it. The same arithmetic makes recovery from a cut slow behind any shared machine.
The collapse was reproduced only in the simulation, and nothing here was measured with 2 million.
