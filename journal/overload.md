# Overload at the relay

The design here has been replaced: see [rate-and-door](rate-and-door.md).

**The order.** Live updates, then resumes, then joins. The first relay (5b34b88) had only a cap on connections, and proved first windows
on the threads that sent live updates. [relay-io.md](relay-io.md) has its figures.

Strict priority between those classes was not built: anyone can claim to resume, and a few costly live queries would starve every join.
The backlog runs jobs by deadline instead, where a class is a head start and a connection's recent cost is a handicap.

## The processor

Admission goes by the measured share of time that live updates take. A measurement lags a crowd, so each new query adds a guess at once, which fades at the rate
at which measurement replaces it. The first version never took a guess back, so subscribing and unsubscribing in a loop made an idle relay refuse everyone (fixed in 15a72ca).

| Offered, nearly all due every epoch | Limit | Commit | Outcome, one run each |
|---|---|---|---|
| 4,000, one loop, on a busy machine | 10% | 25bb0f2 | Load settled at 10–12%. 1,650 held at a p99 of 33 ms, the rest refused, 50 MiB |
| 18,000, one loop, on an idle machine | 60% | 15a72ca | 9,018 refused, wait p50 99 ms, 227 MiB. The relay took 0.89 core, more than the limit should allow; the cause was not found. The benchmark then counted the refused in the p99, so it cannot say whether the others were held |
| 18,000, four loops, on an idle machine | 60% | 15a72ca | All held at a p99 of 68 ms, 1.54 cores |

The second row was repeated later, at 20,000 trades/s with relay and swarm on three cores. The relay took 0.85 core, and its load read 0.61 when it began to refuse and then
rose to 0.77 with few more subscribers. Load counts only the bursts of live updates, so the 2,000 to 4,900 refusals a second were outside it. And nothing sheds for the processor, so load
can pass the limit when the admitted get dearer, as a quarter to three quarters of their updates fell back to TCP. Nobody was held (p99 2.8 s). This is not fixed.

Load is measured by the clock, not as CPU time, because a relay that is not being run is as full as one that is busy. The price is refusals when other programs take the cores.

## The link

This is the first gauge. It did not cure a link that is limited in packets, and [was replaced](full-links.md).

I had assumed that a full link would show as sockets that take no more. It does not: updates are so small that the kernel accepts seconds of them. On real machines a saturated
link made everyone late while the relay's load read 0.06. To reproduce it, a relay's port was shaped to 40 Mbit/s with a queue of 2,000 packets, and offered 4,000 subscribers by TCP,
about four times what fits. One run each, on a busy machine.

| The relay | Wait p50 | Moved as overdue | Packets dropped, of those offered | Did it clear? |
|---|---|---|---|---|
| Sees nothing (before 25bb0f2) | 9,101 ms | 856 | 64% | No. Its load read 0.02 |
| Refuses and throttles pieces when a third of sampled connections queue or retransmit | 528 ms | 148 | 41% | No. It stopped at 1,083 subscribers, a few too many |
| Also sheds, and keeps the shed out for a minute (25bb0f2) | 130 ms | 1 | 16% | Yes, at 793. Unsent bytes were gone after about 24 s |

I expected refusing to be enough. But the gauge fires only once the link is already over, and a link that is a little over never drains. The middle row is 25bb0f2 without shedding, and has no commit of its own.
Only connections in trouble are shed, and at most 30%, so a relay whose subscribers merely have bad paths keeps most of them. The waits include the shed, who had no other relay to go to. With half the rate of
joining, p50 was 53 ms and the late results held steady at 2,601 a second, about what the 307 shed were owed.

## Slow readers

While a socket is full nothing is proven or read for it. Twelve readers stopped in the middle of a large first window held 100 KB of the relay's memory between them, as the kernel took the rest of each
piece. The test of the limit on memory therefore needs an epoch far larger than a piece, or it never reaches the limit.

## A dead site

Seven of ten relays were killed at the peak of the burst, which put 39,900 subscribers onto three survivors, 19,000 on each (15a72ca, one run, on a host that withheld 129 s of processor time). Nothing was wrong or
skipped, and the survivors' own stayed at a p99 of 128 ms. The longest wait of the displaced had a p50 of 158 ms, a p99 of 781 ms and a maximum of 5.7 s, which misses the 500 ms and 2 s aimed at. 119 subscribers
were refused, as 19,000 is past the 18,460 seats that joins may take.

## A thread as the limit

At `8ce0e27`, 18,000 subscribers of `wide-every-epoch.toml` were offered to one relay with `--threads 1`, which would need over a core. It held 10,484 at a wait p99 of
82 ms on 0.75 core and refused the rest, in one run. So admission by load works while the thread has a core to itself. What [fails](scale.md#a-million-twice) is a relay that
is starved of one.
