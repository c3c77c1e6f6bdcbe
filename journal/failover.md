# When to leave a relay

The design here has been replaced: see [failover-rules](failover-rules.md).

**The problem.** A frozen relay, an overloaded one and an exchange election all look the same to a subscriber: a
result is late. The first calls for moving within a second. In the other two, moving makes things worse, and two million
subscribers would do it together. The targets for a displaced subscriber's longest wait are a p99 of 500 ms after
a kill and 1 s after a freeze.

**The choice.** Keep the connection, probe another relay, and move only to one that delivers the overdue result.
The rules (`docs/freshness.md` at a221f76) are in the manual. [The full size](mass-failover.md) changed some of them later.

## The model

Real subscribers and proofs under a fake clock
(`cargo test -p tickproof-lab --test subscriber measure_mass_failover -- --ignored --nocapture`). 8,000 subscribers
are spread over six relays, a fifth of them due every epoch and the rest every second. Three relays are killed or
frozen, which displaces 4,023. A relay is one queue, and a connection costs it four writes. *Load* is the survivors' once
they hold everyone. The model is harsher than the real relay, which puts live updates first and refuses past 60%. One
seed; a wait counts only delivered results, so a collapse shows best in the connections.

Cells are the p99 of the displaced subscribers' longest wait in ms, with the connections made in brackets.

| Option | Killed, 50% | Killed, 75% | Frozen, 50% | Frozen, 75% |
|---|---|---|---|---|
| A. First version: 300–500 ms of patience, probes 150 ms apart | 220 (4,023) | 2,096 (29,802) | 820 (5,967) | 3,628 (46,944) |
| Leave at once, with no probe (commit e280385) | 220 (4,023) | collapse (48,624) | 1,681 (5,985) | 1,835 (5,985) |
| A, but all reconnect at once | 423 (4,440) | 2,888 (29,048) | 820 (5,967) | 3,628 (46,944) |
| A with 150–350 ms of patience | 221 (4,109) | 2,795 (27,149) | 701 (5,964) | 4,132 (46,066) |
| A with 450–650 ms | 220 (4,023) | 518 (4,072) | 1,000 (5,987) | 3,150 (43,625) |
| A with probes 500 ms apart | 220 (4,023) | 1,394 (22,671) | 1,495 (5,998) | 2,051 (6,295) |
| A with 800 ms for a resume | 220 (4,023) | 1,895 (29,986) | 820 (5,967) | 3,565 (46,720) |
| B. A, plus the lag of the relay's last head, up to 700 ms | 220 (4,023) | 575 (5,117) | 820 (5,967) | 2,813 (30,218) |
| B with 200–400 ms and probes 250 ms apart | 220 (4,023) | 731 (6,658) | 918 (5,972) | 1,990 (11,955) |
| **Chosen: B, up to 500 ms and never past the stale mark** | 220 (4,023) | 576 (5,118) | 820 (5,967) | 2,867 (43,548) |

A is the code before commit 41653b8. The other rows change its constants in `timing.rs`, or `RECONNECT_SPREAD` to 0.

| An election of 700 ms, at 50% | Connections | Moved |
|---|---|---|
| Relays say that their upstream has stalled | 0 | 0 |
| They do not, and subscribers probe | 4,623 | 0 |
| They do not, and subscribers leave at once | 4,115 | 4,050 |

- **Probing beats leaving** where several relays freeze together: leaving lands on another frozen one and waits again.
- **Spare time is worth using.** A subscriber whose next result is 800 ms away need not reconnect now. Waiting a
  random part of that halved the wait after a kill.
- **A wrong guess: that probes are harmless** because they can lose nothing. Near capacity they were the cascade. Late
  results caused probes, which made results later, until all 8,000 were stale. More patience for everyone cured that and
  missed the target for a freeze. What tells the cases apart is that an overloaded relay has been delivering late, and a
  frozen one was on time until it stopped.
- **Still a miss in the model:** a freeze with survivors at 75% load. No option came under 1.8 s. The chosen one is among the
  worst there. It was kept for its margin at 50%, and because a relay must not be able to hold a subscriber until it is stale
  just by being slow. The guess that queries turning stale drive this cascade was mostly wrong: probing sparingly
  while the current relay lags cut the connections only to 34,856, left the p99 at 2,864 ms, and was dropped.

## On real processes

`bench` with the standard mix at 50,000 trades/s, 12,000 subscribers and six relays, three of them hit. One run each, at
commit 41653b8, on a 32-core machine that other work held at a load average of 56. Every result was checked, and none was
wrong, skipped or repeated.

| Fault | Displaced | Longest wait: p50, p99, max | Survivors' own p99 |
|---|---|---|---|
| Killed | 5,967 | 33, 203, 216 ms | 64 ms |
| Frozen | 5,915 | 479, 805, 882 ms | 74 ms |

In the freeze, 18 subscribers turned stale for a moment. A new subscriber that picked a frozen relay did worse: its nonce
had to be 1.1 s overdue first, and first results took up to 1.7 s. That was [changed later](silent-relays.md).

## Faults that the simulation found

| Fault | Cause |
|---|---|
| Probes after an election that the relays had announced | The first new head ended the postponement, and the results behind it came in the next read |
| A freeze took over 1 s | The jitter was drawn again at the first probe. A larger draw made the result no longer overdue, and called the probe off |
| One-second queries turned stale on a relay that claimed a stall | The postponement was sized for 2 s, and they have about 840 ms |
| 353 switches in 30 s between two relays that each refused one query | Each move reset the probes' backoff |
| An honest relay shunned as a liar, in 8 of 1,460 storms and in the first overloaded benchmark | A probe took over for another reason while it held a trial from an old cursor. The 40 storms that run by default had passed |

None of them gave a wrong result, since failover never touches a query's verified state.

## Considered and not built

- **A copy of the query's state for each probe,** so that both links race freely. A recording would then need to hold
  the forks. Instead a trial is one stream that either fits the state or is thrown away.
- **Holding datagrams that come early.** They are 100 ms apart, so they seldom pass each other, and asking again over TCP
  covers it.
