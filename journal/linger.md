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

**Why it is not the default.** It is the only way found to 50,000 subscribers a core, but it gives up the wait p99 of 100 ms for exactly those who asked for every epoch. That
is the operator's choice to sell. It also leaves 50 ms before a subscriber takes a result for lost, which is why it cannot be longer. Its cost must not be set against the
brokers', since they are given a frame every epoch.
