# Several silent relays in a row

The design here has been replaced: see [failover-rules](failover-rules.md).

**The problem.** On [separate machines](scale.md#the-second-run-with-faults) a fifth of the listed relays were lying, dead or
silent. A few of 50,000 displaced subscribers waited 9 to 10 s, and first results took 1.5 s at p99.

## The long waits

The suspect was the hold on probes that applies when every relay is late. The timers gave a simpler cause. Every probe counted towards
the backoff, answered or not: four came 150 ms apart, turning stale brought one more forward, and then the gaps were 2 to 4 s and 4 to 8 s.
Six bad draws in a row at one in five is 3 subscribers in 50,000, which is about what was seen. The hold had the same flaw, since it also
counted silent probes. The run kept no record of single probes, so this is a cause that fits and not one that was observed there.

A scripted case puts eight bad relays before the one good one. The longest wait was 20.1 s, and is now under 2.5 s, or under 3 s when the
first relay lags instead of freezing.

Silence and an answer are now counted apart. An answer that does not help says that moving is useless, and backs off as before. Silence says
only that one more relay is dead. It cannot be free, since the subscriber's own network may be what is silent, and with only three probes open a
slow answer needs gaps that grow. They grow by a third where they doubled.

## The joiner

A nonce's patience had to outlast an election. But a relay whose upstream has stalled says so, at the greeting or within 150 ms, so a connection that
has brought no byte needs no such allowance. It now gets an epoch and 200 to 300 ms. In the simulation the slowest first result behind a frozen relay fell from
1,328 ms to under 600, and an election still causes no probe. On one machine with a third of the relays frozen for the last 11 s, first results had a p99 of 683 ms.

Not built: asking every new connection for a head, as a sign of life. It would add a fourth signature to each first result.
