# Taking it to separate machines

All runs were at 400,000 trades/s on the standard mix, on virtual machines whose traffic passes through a single-threaded tunnel
process on each machine. The figures of the runs that count are in [performance](../docs/performance.md#scale).

## Two collapses

| Run | Subscribers on a relay machine | What happened |
|---|---|---|
| 100,000 by TCP; 6 relay machines of 2 or 4 cores | 17,000, rising to 34,000 | Late from the first second. Wait p50 4.8 s, 78,000 refused, 2.3 million results still undelivered at the end |
| 66,000 by datagram; 4 relay machines of 4 cores | 16,500 | Fine for 3 s, then a runaway within 5 s that never ended. Wait p50 2 s, 63,000 moves, 223,000 undelivered |

No result was wrong, repeated or falsely fresh in either.

I had sized these from loopback, where one relay holds 18,000 subscribers on two thirds of a core. That was the wrong guess: the limit was each machine's
link. During the ramp of the second run the tunnels were 45 to 60% busy, and afterwards 91 to 96%, while the relays' own load read 0.3. Three things kept it there:

1. A relay could not see that its link was full, so it went on admitting.
2. A late datagram is asked for again by TCP, which sends it twice and adds an acknowledgement.
3. A late subscriber probes other relays, which were all as late. One relay had 12,800 connections for 8,250 subscribers.

Each is right for one bad relay, and wrong when everything is late.

| Change | Outcome |
|---|---|
| Hold back probes that have not helped (`f27dcf9`) | Kept. See [failover](failover.md) |
| A relay gauges its link, and refuses, throttles and sheds (`25bb0f2`) | Kept. See [overload](overload.md) |
| Wait longer for a datagram by twice the last head's lag | Failed the test that a lost datagram costs under a quarter second |
| The same from a moving average of the lag (`18e900e`) | Failed that test too. Removed, so the second cause remains |
| 7,000 subscribers on a machine | 400,000 on 60 machines were all held |

Neither collapse was run again at its own density after these changes, so they are not shown to be cured.

## Why not 2 million

At 7,000 to 9,000 a machine, 2 million subscribers need about 250 relay machines and as many for the swarm. That many were not available. So the
whole topology of 60 machines and 120 relays was run with as many subscribers as its links carry.

## The first run with faults

450,000 subscribers for five minutes at `f27dcf9`, with six liars and all three faults. It failed. Of 419.5 million results checked none was wrong, repeated or
falsely fresh, but:

- Two of the 48 swarm machines, with 9,400 subscribers each, fell into the same runaway by themselves. One ran out of files on its probes and gave no report. On the
  other, waits reached 55 s and 234 results were undelivered at the end. I did not find what started it on those two and not on the rest.
- Those machines set the tail: displaced subscribers' p99 was 1.14 s after the power loss, against about 0.8 s on a typical machine.
- The `ALIGNED` class had a p99 of 288 ms, so none of it was held. Its late results grew as the faults crowded the survivors, and the one tunnel that I looked at had
  dropped 15,000 packets. The default pace of 200,000 updates a second is far above what these links take.

## The second run with faults

Three things changed together: the code (`8424243`, with the link gauge and a lighter failover), 400,000 subscribers in place of 450,000, and `--pace 40000`. The
run passed, and `ALIGNED` fell from 288 to 160 ms. I believe that the pace did most of that, since late results in a quiet second fell from hundreds to about none, but I
did not separate the three. One run does not show that the runaway on a subscriber machine cannot recur.

Still open: the default pace suits loopback and not these links, and a relay could set it from its own resends. A joiner that draws a silent relay waits over a second
before it tries another. A few displaced subscribers waited 9 to 10 s, and I did not find why.
