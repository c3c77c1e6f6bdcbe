# Two epochs in a packet

**The problem.** After the proofs had shrunk, two thirds of a relay was the kernel sending one datagram for each result, and on real links packets run out
before processors do. A fifth of the standard mix is due every epoch, and gets 71% of the packets. Most of those say that nothing matched, but a subscriber cannot
know that without being told.

A subscriber counts as held at a wait p99 of 250 ms, and waits were near 50. So there is room to send such a subscriber two epochs at once. The protocol already lets one
update cover many results, for catching up, and the two share a head and a path through the directory.

**Both ways.** The standard mix at 18,000, both at the same moment on the same twelve cores, 29 s with no burst, at `b711ee9`. Everyone was held.

| | Datagrams a second | Cores | Subscribers a core | Bytes a second for each | Wait p50, p99 |
|---|---|---|---|---|---|
| A packet an epoch | 50,400 | 0.450 | 40,000 | 3,453 | 30, 62 ms |
| `--linger 100ms` | 31,500 | 0.351 | 51,300 | 2,881 | 34, 149 ms |

Connections take turns by slot, so that each epoch carries half of them.

**Why the flag was not the default.** It is the only way found to 50,000 subscribers a core, but it gives up the wait p99 of 100 ms for exactly those who asked for every epoch. That
is the operator's choice to sell. It also leaves 50 ms before a subscriber takes a result for lost, which is why it cannot be longer. Its cost must not be set against the
brokers', since they are given a frame every epoch.

## One rule in place of the flag

The flag delayed an alert that fired, and every subscriber alike, however far away. It is gone. A result now lingers only if it changes nothing and its path has the time.

**Who decides.** The subscriber sees the whole wait, but knows the exchange's time only to within an epoch and a round trip, which is all the time that there is to spare. So the relay decides. It takes the age of the
epoch from its own clock, keeps the third greatest of the last 128, and adds half of the lease's round trip. A wrong clock costs at most an epoch of waiting, or the saving. A stream's round trip was known only for the few
leases that are marked, so one that could linger is marked once.

**The subscriber must be told.** It asks for a repair about 60 ms after a result is due, so silence would cost more packets than it saves. Always allowing an epoch more would slow the repairs of far subscribers, who never linger.
Each update therefore says whether the next epoch may linger, in a flag that release 0.5.0 ignores. Its subscribers get every epoch at once.

**A wrong guess.** At first any unchanged result could linger. Eleven simulated tests of loss and failover then passed their limits, by up to an epoch: a query of a symbol that trades in most epochs was told that it might linger
whenever one epoch was quiet, and noticed a loss that much later, for a saving of a few packets. So results must have been the same for 2 s, and repeated repairs stop lingering for a minute. All eleven pass unchanged.

**A second wrong guess.** The first rule counted the relay's own queue, and remembered the latest turn for about 10 s. So a halt, a cut or a full relay stopped all lingering just when its saving was needed, and the load rose by a third.
In the simulator, a crowd on a narrow link took 2.7 to 9.6 s to recover from a halt of 3 s, against 1.8 to 2.7 s with no lingering. Now results that have lingered go first in the next epoch, so the queue need not count. An outage
counts as one late epoch and as one loss.

The sweep then showed that the path also needs time for one loss: see [judging-distributions](judging-distributions.md#what-quotes-and-lingering-cost).
