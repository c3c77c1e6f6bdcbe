# A stall is no load

**The problem.** With [paced admission](paced-admission.md), a relay at 0.7 core refused 8 of 18,000 subscribers in one run of three.

## The cause

Each thread logged its state every second, with 18,000 joining one relay on eight busy cores. One such run had 193 refusals, but was not logged, so the chain below is put together from other runs and from the simulation.

1. **An idle relay makes its own crowd.** A thread's seats start at about 100 a second while 550 come. For three seconds it has turned away more than it holds.
2. **One stall read as a full relay.** The load included the longest wait of the last two seconds, and the first windows' wait in one epoch. An idle thread showed 0.97 for a moment.
3. **A crowd at a load over 0.9 was refused at once,** and one who is refused stays away for 4 to 8 s or more.

`crowds/room.rs` has 3,000 join a nearly empty relay, with one stall of 300 ms. At seed 100 the old door refused 72 to 2,661 in each of the eight runs. The test showed three more faults.

| Fault | Rule now |
|---|---|
| The longest wait counted as load | Only a wait that came in each of the last three seconds does, and a gap between turns counts as 90 ms at most |
| Any high load refused a crowd | Only the processor does, or a link that has been full for half a second, or a rate that is a confirmed limit. One threshold says what a crowd is, where there were three |
| Connections that gathered in a stall put their bucket 6 s into debt, which kept out resumes too | The debt ends at 250 ms |
| Marks that a stall had held cut an untried rate to twice what was being sent | With many leases, those that come together after a silence are dropped |
| So did two lost marks, and a relay of 29 leases stayed at 30 packets a second on a free link | That takes three in a round, and a short round weighs less |

On a quiet machine of 32 cores, `tickproof bench workloads/kestrel.toml --subscribers 18000` then held 18,000 in each of three runs, with no refusal, every result checked, and a wait p99 of 58 to 66 ms.
That build had no LTO, and lacked the last two small changes: `SPREAD_LOAD` of 0.7, and marking a silent lease again sooner. The old door failed one run in three, so three runs alone prove little.

## The rate

- **The exceptions after a halt are gone.** In a real halt of 20 s the rates stayed at their ceiling, so the relay had not noticed it, most likely because it rebuilds the epochs a few at a time. Two rules replace them, for any trouble.
  A stream's delay is no loss for 2 s after that lease's own catch-up. And a relay takes no resume while the catch-ups of 15% of its own leases queue on its link.
- **A lease that has never echoed** shows neither a loss nor an outage. Before, a relay with only such leases was capped anew each second and never grew. One that echoes once and then stops still counts.
- **A link that dropped without a queue is forgotten after 20 s.** Before, one burst of loss could end the quick growth for good. This has no measurement of its own.
- **The processor may be 87% used,** not 80%, since its load is measured exactly.

## Old against new

Simulated, on seeds 100 and 101, without the searches, the new tests and two slow cases. Both seeds were also used while choosing the rules.

| | Old | New |
|---|---|---|
| Runs that miss a limit, of 352 | 32 | 26 |
| Recovery, as a geometric mean | 1 | 0.98 |
| Twice the processor's capacity, slowly: held | 76% | 85% |
| The same within 2 s, on 60 relays | 65% | 68% |
| Twice a link that counts packets: held; late | 71%; 17% | 73%; 11% |
| Twice a policer | 96%; 13% | **85%; 20%** |

Four runs that had taken up to 24 s did not recover within 40 s: two of a dead site behind a policer, and two one-way cuts. The first two are [traced now](delivery-margins.md). Four known misses of seed 0 are gone.

## Wrong guesses, and what did not help

- **The rate does not spread an epoch's updates over 30 to 45 ms,** at least on loopback. It stood at its ceiling, and a thread that is a third busy needs a third of the epoch. Far paths were not traced.
- **Nor does a low starting rate slow the recovery from a halt.** With 4,000 subscribers on 60 far relays, 17,000 new leases were opened in the 8 s after it, each for a copy of a catch-up. The cuts came after those had filled the link.
- **Joiners who gather during a cut** did not slow anyone's return in the simulation.

| Tried | Outcome |
|---|---|
| Refusing only after a second of full load | More overloads failed: 20 of 80 against 14. An early refusal quiets a crowd |
| A stream's mark is lost only beyond two or three times the queue | A halt of 3 s took 3 to 4.3 s |
| Dropping held marks on small relays too | Behind a deep queue, a narrowed link took 21 s to recover |
| Keeping the remembered demand through a halt | Quicker on most links, but over the limit of 9 s behind a deep queue |
| Keeping out resumes during catch-ups, queue or not | Better by datagram, and worse by stream |

## What is missed

- **Seed 0 is green by selection.** `CATCHING_UP`, the share and the queue that keep resumes out, and `SPREAD_LOAD` were picked from neighbours with it in view: 0.65 and 0.75 each fail a run that 0.7 passes.
  A halt of 3 s, far and by stream, takes 2.9 to 3.4 s on other seeds against a limit of 3, about 0.2 s more than with the exceptions.
- **Four subscribers at 40% loss each way** turned stale once under one variant, after a run of lost repairs. The variant that passes has no more margin.
- **The new tests miss on other seeds,** 3 runs of 32. In one, on a mixed network by stream, 88 were still refused.
- **A lasting queue in front of most subscribers still counts as load,** and refuses a crowd after half a second. Echoes would have to say how long the subscriber held the mark. The runs of 160,000 and 200,000 were not repeated.
- **`tuning.rs` has 74 constants, and had 65.** Some had stood in the code, others are new, and more still stand in `probes.rs` and `room.rs`. The aim of 45 needs a simpler rate.
- **A real halt of 20 s shows no gain.** With 4,000 on 60 far relays and eight cores of a very busy machine, the old code took 7.6 s, 9.2 s and over 14 s, with 14 to 23 refusals each.
  The new took 11.5 s with none. A second run failed on 400 `late_signed`, as [starved runs](trouble-table.md) have before; that was not traced.
