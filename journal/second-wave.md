# The second wave after a cut

**Problem.** In [the runs on separate machines](a-tenth.md), about 400,000 results were late three seconds after a cut had ended. Relays had lowered their rate to its floor, and merged updates. [Confirming losses](#confirming-a-loss) ends the false loss by datagram. Streams still have it.

## The relays saw loss that had not happened

These are the median relay's metrics at b975bfd. The cut ended at second 115. Loss, rate and merging were read as each second began, and requests were counted during it.

| Second | `link_loss` | Requests for a repair | Packets sent | Rate | Merging |
|---|---|---|---|---|---|
| 109 | 0 | 226 | 48,298 | 199,899 | 0 |
| 116 | 0 | 2,963 | 71,720 | 152,004 | 1 |
| 117 | 0.19 | 606 | 45,744 | 137,711 | 1 |
| 118 | 0.31 | 174 | 37,018 | 63,812 | 1 |
| 119 | 0.07 | 184 | 45,160 | 68,255 | 0.85 |

The relay judged 31% of its marks lost while subscribers asked again for 2% of its updates or fewer. Its measure of the link's queue was 0 throughout.
Loss lowers the rate. While joiners come it also counts as load, and so makes the relay merge.

The first guess was that the rate had fallen under what updates need. It had not: the relay sent 37,000 packets because it merged, and could have sent 64,000.

Two rules can report a loss where there is none. Their shares were not measured.

- A mark is lost once any later mark has overtaken it by 150 ms. The subscribers' machines finished their catch-ups over about two seconds, so marks to the clear ones could overtake marks to the others.
- A subscriber whose results are late withholds its echoes.

## A first try in the simulator

Two relays served 4,000 subscribers on 16 machines, each a link with a queue of 2 s. Twenty joiners came each second, and everybody was cut off for 5 s. Every figure is from seed 0.

With machines that can take 1.5 to 3 times their demand, the same signs appear. The traced relay's loss reaches 0.58 with no queue, and its rate falls from 200,000 to 6,700 packets a second.
But 7% of the results are still late after 11 s, long after merging has ended, so the scene is harsher than that run was.

| Rule | Seconds of merging after the first two | Late in the seventh second |
|---|---|---|
| Unchanged | 1.48 | 6.9% |
| Loss counts only up to twice the share of updates that needed a repair | 1.48 | 6.9% |
| Loss keeps joiners out, but is no reason to merge | 1.44 | 12.5% |

The bound by repairs did nothing here. Simulated subscribers behind a queue ask for many overdue updates, which the real ones did not. By the real counters it would have held the loss to about 0.04, but it was never run on real machines.

With machines that can take 2.5 to 4 times their demand there is no second wave, and recovery takes 0.9 s. Two more rules ran only on that scene, where they changed no recovery, so nothing is known of their worth.
In one, a datagram's mark is lost only once its own lease has echoed a later one. In the other, subscribers by datagram always echo.

## Confirming a loss

A later run showed the cause more plainly. The subscribers' processors were full for 3 s after the cut, and the median relay judged 66% of its marks lost. Recovery took 11 s.

**Overtaking is the cause.** With machines that take 1.8 to 3.3 times their demand and drop nothing, the judged loss was 0.50, and it was still 0.50 when subscribers always echoed.
Marks to different subscribers share no queue beyond the relay's link, so their order proves nothing. One subscriber's marks do keep their order. So a loss is *confirmed* when the same lease echoes a later mark.

The test `loss::machines_that_catch_up_one_after_another_are_no_loss` copies the real run: 16 machines are busy for 0 to 3 s after a cut, and the paths lose 1% of marks.
The last column is the opposite case, in which twice its capacity comes slowly to a link with a short queue. Rows marked † are from the earlier scene with one or two seeds, and give the highest loss.
The others are from seeds 0 to 3, on which the rule was chosen, and give the mean loss of the worst second.

| Rule | Judged loss | Seconds of merging | Late behind a full link |
|---|---|---|---|
| Every overtaken mark is lost, as before | 0.49 to 0.63 | 4.5 to 5.3 | 7 to 14% |
| Only losses confirmed within a second count, and a repair is marked to confirm them † | 0 | 0.2 | 30 to 32% |
| The same within two seconds † | 0.03 to 0.08 | 0.7 to 0.9 | 8 to 9% |
| Overtaken marks count, up to three for each confirmed loss | 0.15 to 0.28 | 1.3 to 2.4 | 5 to 11%, on two seeds |
| The same, and late subscribers echo too | 0.01 to 0.04 | 0 | 16 to 24% |
| **Up to six for each confirmed loss after the first, and late subscribers echo** | 0 to 0.05 | 0 | 8 to 12% |

I expected the second row to be the answer, since it counts only real loss. But a full link loses the confirmations too, so it saw too little, too late.
The third row refused about 20 subscribers after a one-way cut of 30 s, where the old rule refused at most 3. The last row keeps the old, quick measure wherever loss is real.
In the fourth row, an echo that was withheld looked like a confirmed loss. I also tried sending a probe after each overtaken mark. That draft looped for ever, and gave no figure.

Marking the repair is essential. Without it, 31 to 98% were late behind the full link. With no limit, a subscriber that feigned losses got a mark for every request.
A limit of two marked repairs in a row left 9 to 25% late on six seeds, and the chosen limit of four left 5 to 12%. The tables were measured with no limit.

### Elsewhere in the sweep

These are by datagram, from three seeds, against the six that had been recorded.

| Case | Before | After |
|---|---|---|
| Recovery once swamped machines are quick again | 8 to 10 s | 3 to 4 s |
| After a one-way cut of 30 s, on a mixed network | 18 to 32 s | 15.5 to 18.2 s |
| After a halt of 20 s, on a mixed network | 9.5 to 11.5 s | 8.2 to 8.7 s |
| Relays fail while the exchange halts | 9.2 to 11.4 s | 8.6 to 8.8 s |
| **Worse:** after a cut of 30 s both ways, on a mixed network | Within 15 s | 14.8 to 15.5 s |
| **Worse:** packets each in the busiest second, in two cases behind a short queue | Within 11 | Up to 12.1 |
| **Worse:** the undisturbed wait's p99, on a mixed network | Within 250 ms | 217 to 262 ms |

The false loss did one good thing. Its merging relieved subscribers' machines that had under twice the capacity that they needed. In the earlier scene the slowest of those took 10 s to get clear without it, and 5 s with it.

### A collapse that the sweep did not show

The table of targets found it. All subscribers share one gateway with a queue of 600 ms, and are cut off for 5 s. With the rule above they never recovered.
I first blamed the added echoes, which are a fifth of a small relay's packets. That was wrong, since relays of 1,000 leases fared even worse.
The round trip grows to 1.2 s, so a mark was forgotten before its loss could be confirmed. These are the seconds to recover with such relays, on two seeds.

| Rule | At 75% | At 85% |
|---|---|---|
| Every overtaken mark is lost | 8.1, 8.1 | 10.5, 11.3 |
| Confirmed losses, as above | Never | Never |
| No confirmation is needed once marks have been missing for 4 s | 12.7, 25.4 | 15.8, never |
| A mark can be confirmed for 6 s, in place of 2 | 9.5, 10.7 | 8.8, 26.4 |
| **The same, and a subscriber that has been late for 2.8 s stops echoing** | 7.2, 7.3 | 9.1, 9.8 |

The longer memory at first brought the second wave back, because it confirmed the marks that the cut itself had dropped. Marks that are lost in an outage now confirm nothing.
With all of this, the scene of busy machines shows a loss of 0 to 0.03 and no merging on six seeds. A true loss of 25% is judged as 11 to 20%, and the lowest of those misses the test's limit.

## What remains

- **A cut behind a relay's own link recovers more slowly than before,** if that link counts packets. At 75%, relays of 1,000 leases take 6.1 to 6.7 s, and took 4.9 to 6.2. At 85% they take 10 to 22 s, and took 5 to 9.
  Relays of 80 leases took 8 to 19 s at 85%. They now take 17 to 24, and on two seeds of nine they had not recovered after 40 s. The bound on missing marks is the cause, since without it they take 7 to 16 s.
  Lifting the bound once the loss is over 12% gave 16 to 22 s. I did not keep that, because three chance losses could then start a second wave.
- **Stalling machines have a worse second.** On seed 0 of the `shaky` scene, the worst second with no trouble has 23% late, and had 11%. Other rules changed meanwhile, and the cause was not traced.
- **Streams.** TCP turns a loss into a delay, so no echo can confirm one, and their rule is unchanged. The kernel knows whether a write has been acknowledged, and the relay does not ask it yet.
- **Delay still lowers the rate.** The second row ran once on separate machines, which were slow ones. The judged loss stayed at 0. But nearly all subscribers' processors were full for 4 s, which looked like a queue of 284 ms.
  The median relay's rate fell to 76,000, and it merged for about 4 s.

## Stalls raised the rate

In those runs some relays' rates climbed from 200,000 to a million packets a second, and their devices dropped packets. After a stall, work that had waited for the processor was counted as having waited for the rate.
From about the usual rate on, a wait now counts only up to the time that sending took at that rate. Only a unit test shows this so far.
