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
| The audit's old disks leave out `raft/birth`, and a forked exchange gets its own folders back | As strict. With that file a node knows a copy, and the fault would miss. Each fault of damage now hits that file and the other small ones, which [found a bug](bugs/damaged-issue-time-shuns-relay.md) |
| A proven liar admits one more lease | Right, since a lie by datagram is now checked on a stream |
| Feigned losses beside two others need not leave the load low | It now checks what users see: they are on time, and joiners get in. The relay still reports a high load |
| Among rivals, the median file took at most two turns, where the mean had to | Restored by another model, over three slow files. I read that: it is as strict |
| One user takes all: recovery in 5 s | Restored. The run that missed it now meets it, and is off the list |
| The ceiling for one honest relay among late ones went from 31 to 31.5 s | With 31 it failed, at 31.2. Since [a later fix](bugs/held-nonces-keep-subscribers-stale.md) it meets the limit of 30, and is off the list. That is mostly chance: the figure belongs to one of about five subscribers who lose a packet to the honest relay and go round again. Its mean over 16 other seeds went from 22.4 to 21.9 s |
| A result at a cursor of 0.1.0 may give `repeated` as 0 or as the true number | The audit was wrong, since that cursor claims no earlier result. `added` is still checked whole, and no other number passes. It would miss a `watch` that forgot what its own output file shows |
| Lines lost from the audit's disasters, the exchange's `machine.rs`, `gaps.rs` and model of the floor, the feed's `history.rs`, the forest's `storage.rs`, core's `work.rs`, the relay's `overload.rs`, and the command's `relay.rs` and `lines.rs` | A third model, which wrote none of them, found each as strict as at 0.2.0 |
| Five scripts of restores, changed since the nodes now wait where they forked | The same third model read each against its original: they still fail on the loss, and two check more |

## Still weaker than the promise

Another model, which wrote none of these, traced each to its commit.

| Check | What it lets pass | Verdict |
|---|---|---|
| The audit times the 500 ms to a head only in calm spans, and calls 2 s on time | Lateness under overlapping faults | Never eased. 04fd2e1 added it, where there had been no timing. A fault can cut the witness off from a head that was sent in time |
| The scan damages the newest 8 files of trades, where it took 200 | One that expires before it is mended | The test was wrong. It keeps 17 pages from then on, so it waited for ever for expired files ([the audit](audit.md), run 18444f1). Summaries still get 200 |
| The audit keeps subscribers with one relay away from a liar that refuses | A lone relay's false refusal | An open bug, with its own expected failure in `known-issues/lone_relay_ends_query.py` |
| The workloads for scale, overload and cuts are smaller or kinder than 0.1.0's | Three times a relay's capacity, where it is twice; 7 relays of 10 dying at the burst's peak, where it is 1 of 4; two machines lost at once, where it is one | **Not restored.** They are benchmarks with no verdict in CI, and the old ones need 55,000 to 2 million subscribers on cores of their own. [Performance](../docs/performance.md) states what ran |
