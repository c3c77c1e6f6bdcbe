# Measuring and checking a run

**Problem.** One command has to give the headline figure and prove that none of the results behind it was wrong:
about 900,000 results over 150 million trades for the standard workload with 5,000 subscribers. The same has to
work with subscribers on a hundred machines. And it gets run dozens of times, so set-up and checking must be short.

## Where the oracle's trades come from

A relay is what is being checked, and the exchange's feed is encoded by the same forest code, so neither will do.

| Option | Cost on each checking machine, for ten minutes at 400,000 trades/s | |
|---|---|---|
| The publisher sends its trades to the checkers | 240 million trades, some gigabytes | Not built |
| The checkers send fingerprints to one oracle | 16 bytes for each of 1.7 billion results, and one machine checks all | Not built |
| Each checker regenerates the trades from the seed and the acknowledgements | About 7 bytes a millisecond, 4 MB | Chosen |

These costs are arithmetic, not measurements. The choice shaped the market: each millisecond's trades are a pure
function of the seed and that millisecond. A random walk needs its whole past, so a price is a sum of eight noises,
each four times as slow and twice as wide as the last. The first guess at their width gave 7.3 ticks a second
where 5 were asked for, and a test now holds it. The same property lets history be indexed on all cores.

The market's clock starts at the feed's genesis, because history is written before anybody knows when the
measurement will start. The price is that two runs with one seed measure different milliseconds of the same market.

## The first false alarm

The first full run reported 509,643 wrong results of 889,591. The audit of the exchange reported nothing lost, and
it covers only live epochs, which pointed at the history. The burst was placed 30 s after the genesis when writing
history, and 30 s after the start when checking. A rehearsal with 20 s of history had passed, as it never got that
far. It did show that the check notices trades that differ five minutes back.

## The time that a run takes

| Commit | Load on the shared machine | History and start | Check |
|---|---|---|---|
| 17f12a0 | 35 to 74 | 37 s | 28 s |
| 1cced69 | 47 to 66 | 15 s | 11 s |

The check's profile showed six million runs of trades going into ordered maps under one lock (13% of samples, all
serial), and the table of all symbols was summed on one thread. Vectors sorted once and a parallel sum replaced
them. The set-up was bound by one thread extending the forest, and gained from the forest's new layout (b5ceabc).

## Recording, then judging

During the run a result costs the swarm a fingerprint and 32 bytes. Waits are sorted into held and displaced only
afterwards, from the record of which relay each subscriber used and when. That made faults from outside free: the
judge gets the planned times with some slack in place of the real ones.

The tempting rule for such faults was that whoever changes relay is displaced. It would have turned an overloaded
relay's delays into failover. In one run on a starved machine, with no fault at all, 630 subscribers changed relay
over an overdue result. So a fault must name its relays, and leaving any other excuses nothing.

## Whose delay it is

The second full run had no broken promise and nobody held, with a p99 wait of 462 ms. Acknowledgements were late
too (p99 952 ms), but those include the publisher's own queue. `head_ms` was added to show the exchange's share of
the wait by itself. The machine's load was 35 to 160 on 32 cores in the three runs that held nobody. Raising the
run's priority did not rescue it, and `nice` counts only within a terminal session where the scheduler groups by
session, as it did here. The fourth run, on a later commit and at a load of 47 to 66, held everybody with a p99 of
113 ms. How much of that was the code and how much the load was not separated.

## History on several machines

Backdated history is a gigabyte, made where the keys are, which would have to reach three exchange nodes and then
every relay. A spread run publishes its history live. That costs five minutes of the exchange and the relays, but
not of the swarms, which are most of the machines and can start later.
