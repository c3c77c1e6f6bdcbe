# The limits that were eased before 0.2.0

A model that had made none of these changes read each, and put the old limit back where it could. [An earlier review](restored-tests.md) covers the subscribers' own tests. Simulated figures are for seed 0.

## Restored

| Test | Eased to | With the old limit |
|---|---|---|
| At most 10% turn stale in a failover on a mixed network | 30% | Two runs by stream miss it, with 13% and 25%. They are listed with ceilings |
| One honest relay in 60 is found in 20 s at p95 and 30 s at p99 | 45 s on a mixed network | It passes there |
| In searches, p99 for each trick, over 240 subscribers | p95 for each and p99 pooled, over 120 | Three runs miss. One had hidden joiners with no result after 8 s: they draw eight silent relays, turn patient, and are in by 19 s. The test now also requires that every joiner gets in |
| A rush holds 65% of capacity over all 14 s | Over the last 5 s | It passes |
| A relay freezes at the burst's peak | In a calm market only | It is `workloads/fault-freeze-burst.toml` again |
| A failed backup fails the audit; restores meet late relays | Neither | [The audit](../docs/audit.md) has both |

## The old test was wrong

| Change | Why |
|---|---|
| A baseline over 22 s, not 5 | It is compared with a p99 over 22 s, and the limit of 30 ms above it stayed |
| Admission is off in the test of one damaged datagram each | A probe would be a second datagram to damage. The test asserts that each got exactly one |
| 35 of 40 end on the honest relay | A race may meet the liar in a spell of honesty. Every result is still checked |
| A cut may open 220 leases for 200 subscribers, not 20 | Only a pause in the search met 20, and the design forbids that pause |
| The retired key's fault counts as a hit without a refusal | A relay that lacks an epoch is now silent. Any result from it still fails the audit |
| A subscriber that is catching up when everyone is cut off is judged from the cut's end | Nobody can catch up during it |
| Recovery on stalling machines takes off a twin's late results | The stalls alone exceed the limit. The twin has a limit of its own |

## Tests that the fixes of 0.3.0 changed

The same reader wrote none of these either.

| Change | Verdict |
|---|---|
| A mass of symbols; the two collapses | Stricter |
| A test's third member may lead after 15 s | As strict. The test had assumed that one of the other two could |
| The audit's old disks leave out `raft/birth`, and a forked exchange gets its own folders back | As strict. With that file a node knows a copy, and the fault would miss. The audit never damages that file |
| A proven liar admits one more lease | Right, since a lie by datagram is now checked on a stream |
| Feigned losses beside two others need not leave the load low | It now checks what users see: they are on time, and joiners get in. The relay still reports a high load |
| Among rivals, the median file takes at most two turns, where the mean had to | Weaker, and since [put back](bugs/rivals-hold-up-history.md) |
| One user takes all: recovery in 5 s | One run missed it, with 12.9 s. It [passes again](bugs/two-silent-relays-pass-for-a-crowd.md) |
| The ceiling for one honest relay among late ones | **Raised** from 31 to 31.5 s after a fix moved that run. The mean over 60 seeds did not move |

## Still weaker than the promise

| Check | What it lets pass |
|---|---|
| The audit times the 500 ms to a head only in calm spans, and calls 2 s on time | Lateness under overlapping faults. The benchmark times both, under fewer faults |
| The audit damages only the newest files of trades | One that expires before it is mended |
| The audit keeps subscribers with one relay away from a liar that refuses | The known issue of a lone relay's false refusal |
| The workloads for scale, overload and cuts are smaller or kinder than 0.1.0's | [Performance](../docs/performance.md) states what ran. The scale's cannot run on one machine |
