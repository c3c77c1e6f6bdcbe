# The second wave after a cut

**Problem.** In [the runs on separate machines](a-tenth.md), about 400,000 results were late three seconds after a cut had ended. Relays had lowered their rate to its floor, and merged updates. **This is not mended.**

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

## In the simulator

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

## What was chosen

No rule was changed, because none had shown a gain or been through the sweep. The next step is a scene between those two, or subscribers with a limited processor, on which to compare the four rules.
