# A leader whose line is too narrow for its publishers

**Problem.** A leader gave way when its commits were late. But the log is compressed, so a line can carry it in time and still be too narrow for the publishers.
That leader kept the lead while they fell further behind. To the leader, this looks exactly like a publisher on a narrow line of its own.

## Options

| Rule | Outcome |
|---|---|
| Hand over when a publisher is behind | Not built. Any slow publisher or large upload would cause elections |
| The same, if the leader's round trips to the members have also risen | Not built. It misses a line that is narrow only towards publishers, and equal lines pass the lead round |
| Hand over as a try, with a growing pause | Not built. It needs no new messages, but every slow publisher still costs everyone a tour of the members |
| Members measure the lines between each other | Not built. Those are not the publishers' paths |
| **Publishers that are behind send padding to another member, and the lead goes there if the padding arrives at over twice the rate of all that the leader receives** | Chosen |

The comparison is with the leader's whole intake, and not with one publisher's share of it. Otherwise an idle member would win on an equally narrow line.
The leader's figure may not fall during a trial. So padding that takes all of a publisher's own line still shows only half of what is needed.
No trial is offered to a stream that the exchange itself holds back, since padding needs no signing and would always win.

A publisher can feign, by padding a member while it sends the leader little. No member can tell that from a narrow path.
So a node that has lost the lead to a publisher's trial refuses that publisher's padding for 10 minutes, then an hour, six hours and a day. The refusal is by publisher, so that a feigner cannot use up the remedy for the others.

## Measured

`acks --slow KIND --leader --round-trip 0 --after 4 --seconds 12`, with release builds on three cores of a busy machine. One publisher sends 400,000 trades a second, and a narrow line carries 6 MB/s.
0.3.0 and the new build ran alternately, three times each. The figures are for the trades that were due after the fault began.

| KIND | Build | Elections | Another led after | Acknowledged, p50 | p99 |
|---|---|---|---|---|---|
| `link` | 0.3.0 | 0 | Never | 3.0 s | 5.8–5.9 s |
| `link` | New | 1 | 1.20–1.34 s | 0.10–0.12 s | 0.70–0.93 s |
| `dead` | New | 1 | 0.28–0.30 s | 0.09–0.10 s | 0.33–0.45 s |
| `every-link` | Both | 0 | Never | 3.0 s | 5.8–5.9 s |
| `publishers-link` | 0.3.0 | 0 | Never | 2.8 s | 5.5–5.6 s |
| `publishers-link` | New | 0 | Never | **3.7 s** | **6.4–6.5 s** |

So a narrow leader still costs about twice what a dead one does at p99. At this load a publisher takes about 0.7 s to fall 300 ms behind, and the trial takes the rest.
A publisher on its own full line loses 0.9 s to the first trials. Later ones come every 30 s.

With 16 streams, another led after 1.0 s (one run, before the last two changes below). With publishers and members 40 ms apart, on a development build, it took 1.6 s without loss (one run), and 1.6 and 2.2 s with 0.5% loss.
Three uploads of four million rows, as fast as they would go on wide lines, caused no hand-over.

## What failed

- **Every trial ran for 1.5 s.** The padding was expected to take half of a publisher's own line, and took far more. In a run of 15 s, that publisher ended 10.9 s behind, against 7.3 s behind equally narrow members. A trial now ends once the padding only takes the place of rows.
- **Ending it as soon as the rows fell by an eighth** cut the cost to 0.4 s (one run). But far publishers then got no hand-over in three runs of three: their rows arrive unevenly, and a dip ended the trial while the new connection was still gathering speed. The padding must now reach two fifths of the leader's rate first, which raised the cost to 0.9 s.
- **Every trial lengthened the pause before the next.** A far publisher is briefly behind whenever it connects, which used up the short pauses. A trial whose publishers catch up by themselves no longer counts.

## Still open: a new connection can win on an equal line

A trial compares a new connection with an old one. On far lines that lose packets, that is not a fair comparison. The runs below used a development build on four cores of a busy machine,
with one publisher, three members and equal lines. Each ran once for 32 s, with a burst of one second in every four.

| Lines | Trades a second, and in a burst | Hand-overs by a trial |
|---|---|---|
| Loopback | 100,000 and 1,000,000 | 0 |
| 100 ms, no loss | 5,000 and 250,000 | 0 |
| 40 ms, 0.5% loss | 100,000 and 300,000 | 1 |
| 40 ms, 0.5% loss | 5,000 and 250,000 | 1 |

A build that only logged its trials showed the cause. The old connection stayed at 1 to 4 MB/s through the burst, while the padding reached 4 to 12 MB/s within a second.

| Remedy | Why it is not built |
|---|---|
| No win while the leader's rate still rises | The logged rates were flat, as they are on a narrow line |
| Padding to the leader during every trial | It takes a share of a line that may be full, even when no member can win |
| Padding to the leader once a member has won | It should work, but makes each true hand-over wait for a second trial. A narrow leader already costs twice what a dead one does |

The refusals bound the cost: one publisher moves the lead at most once to each other member in ten minutes.

With five members and lines of 200 kB/s, the lead moved after 1.0 s when the other four were wide, and after 9.2 s when only one was, since each lost trial adds a pause. It stayed when all were narrow.
It passed over members of 0.3.0, and stayed if the leader, the publisher or every other member ran 0.3.0. Each of these ran once.
