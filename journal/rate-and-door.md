# The relay's rate and its door

The door described here has been [replaced](paced-admission.md), and so has [the order of work](busy-relays.md).

**The problem.** A relay must find its link's capacity from about 128 echoes a second, and admit no more than fit. The first controller (5c82b4a) cut at a
lower-quartile delay of 8 ms or 3 losses in 16. It passed on modelled links and collapsed on separate machines with 140,000 subscribers: it took stalls, jitter and
slow subscriber machines for congestion, fell from 45,000 packets a second to 2,000–12,000, and needed 90 s to climb. Its door shut at one long wait, and refused 331 of
10,000 joiners on a lightly loaded relay.

The simulation had no noise that hits many subscribers at once, so that came first (`cases/shaky.rs`): every machine stalls for 10 to 60 ms a few times a second,
and a twelfth of the subscribers share one that is too slow. All figures below are simulated, far and by datagram unless they say otherwise, from one to six runs
each with 600 to 1,800 subscribers. Overload is chaotic, so differences of ten points mean little. *Held/late* is for twice a link's capacity, coming slowly: the
share of capacity on time, and the share of first-comers' results that are late.

**The conflict.** Noise wants a bold rate and an open door. Overload wants a timid rate, since only a rate near capacity makes the wait visible to the door. No one
setting did both.

## The rate

| Variant | Result | Kept |
|---|---|---|
| Thresholds as before, with a queue over two rounds and marks only from paths with two good echoes | Under stalls 67 of 300 joiners refused. Twice in 2 s: 29/52 | No |
| Cut by the excess (loss, a queue's growth, its drain), with that trust | A round took 5 to 10 s once all paths were distrusted. A narrowed link recovered in 33 s | The excess |
| Distrust only what fails while the link is fine | Narrowed: 6 s. But one slow machine made the link look bad, and held the rate at the demand | No |
| Do not mark the leases that lost something last, up to three in four | The rate stays at 1.8 times the demand beside the slow machine | Yes |
| Drain a queue in 0.4 s, whatever that takes | The cut set everyone searching, which filled the link: 30/66. With cuts of a tenth, 87/0 | A tenth |
| Tolerate 3% of excess, and grow slowly | 78–88/0–2. Under heavy stalls the rate sank to the demand, and 248–295 of 300 were refused | No |
| Tolerate 25% × usage⁴, where usage is the share of the rate that live updates need (7cebf73) | Nobody refused; 54–95/4–43. With 2% of loss and jitter on all paths, 1,460 of 1,500 joiners never got in | No |
| 25% × usage² | Those all get in, with a first result at p99 after 1.4 s. Overload fails more often: 47/52 | Usually |
| 12.5% × usage⁴ and no growth into a queue, only while a crowd is turned away from a link that was found full | 79–104/0–6, against 47–85 and 1–52 without it | Yes |
| Stay wary while the rate is nearly all needed (4c69160) | A trap: after 0.8 s of heavy loss on noisy paths, 900–1,280 of 1,535 joiners were refused and the door stayed shut | No |
| Be wary only after a second sign, for 20 s from the last; otherwise grow by all that is tolerated once updates wait 90 ms | With waits of 70 and 100 ms, 180–640 refused, against 260–315 with no burst, and 99% got in. Overload as before | Yes |
| A baseline that is the least of four round trips | It absorbed a 300 ms queue in 4 s. It now rises by 3 ms a mark | No |
| A floor of 200 packets a second | No gain once outages were discounted, and many small relays on one link would pass it together | No |
| After an outage, start from a multiple of the demand that rises with the leases | 30 leases a relay, by stream, after a 5 s cut: from 9–13 s to 4–5 | Yes |
| The same after a halt of the feed | 3 s halt: from 2.6–6.2 s to 1.6–5.4 | Yes |
| Scale growth by a round's length | Jumps of 80% on small relays: 32–36 s after a 30 s cut, against 11–13 | Only below the demand |
| Send a long train in slices of 30 ms | One train overflowed a narrow link's queue. 20 s halt: from 21–24 s to 11–14 | Yes |
| Grow only to twice what is sent; shut the door by usage | No gain | No |

Three faults looked like tuning. Marks that were sent in an outage came due together when it ended, and more than halved the rate. Growth started from the mean rate of a
round's marks, so one mark from before a cut undid it; mending that took a small relay's recovery from 6.3 s to 3.1. And a large update's own round trips in TCP counted as
loss: with 26 KB updates on long paths 75% of results were late, and 1.7% once such marks could show no delay.

## The door

A refusal quiets a joiner for seconds, which a crowd needs and one stall does not deserve. So the door has two states. It *shuts* at two long waits in a second,
or one very long, and is then silent: the joiner asks the next relay. It *refuses* once those who knock are a quarter of its leases, or after 8 s. Silence alone let
a crowd's retries fill a link that counts packets (18/76). Letting refusals take three quarters of the rate, not one, raised what is held 10 s after a sudden crowd
from 52–61% to 63–74%. The limit on waits is 100 ms only on a link that was found full, and otherwise 150.

## What is still missed

`crates/sim/tests/crowds/known-misses.txt` lists each run. They have three causes.

- **Relays of 30 leases** give a round a second at best, so they overshoot a deep queue and recover up to a few times too slowly. One rate for all of a relay's
  threads would help, and is not built.
- **A sudden crowd** costs the link or the processor more than it may before it has been told to wait, so 50–63% is held where 65% is asked.
- **Nobody is sent away.** Whoever gets in before the marks show a full link stays, and a heavy reader's catch-up fills a deep queue before any cut.
  With real processes, far, 4,500 who came by stream within 2 s to a link for about 2,250: 3,700 got in, and 20 s later a third of their results were on time (one run).
  Their baselines are measured inside the queue, so only loss shows it. A ceiling on admissions cannot tell that from a crowd that fits, and one who is sent away comes back as a resume.
