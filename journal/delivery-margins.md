# Margins: why seeded runs sat on their limits

**The problem.** [The fixes for cuts and races](after-a-cut.md) failed a few runs at seed 0, and so did any other change, since about one run in seven missed on other seeds. On real machines,
two of 200,000 were refused, and a lost site's longest wait had a p99 of 560 to 638 ms against 600.

Each cause below was found by printing the relays' stats twice a simulated second. Figures are simulated, on seeds 100 to 105, unless they say otherwise. No real run has measured these rules alone.

## Causes

| Found | Rule now | Its gain |
|---|---|---|
| A relay with a full processor reads echoes late or loses them, took that for its link, and cut its rate | Marks count for nothing while updates wait for the processor 80% of the time | Twice capacity in 2 s on 60 relays: 63–72% held, then 70–84% |
| A joiner by stream dialled a relay again while its kernel was still trying | It waits, and takes a list of such relays for a crowd | The same on a link that counts packets: about 64%, then 72% |
| Under a crowd the rate fell to 0.4 of the need, and the late subscribers' searches took what it gave up | It does not fall below the need for a crowd | Measured only with the next two |
| The queue of a full link was learnt as jitter, so the door read 0.5 at 0.9 and opened wide | While a crowd waits at a link found full, jitter may not rise, and seats come at 6% of the leases a second | By datagram, 11 of 24 overloads missed without that pace, and 6 with it |
| Behind a queue of 13 ms the probes could not show more than 0.76 | On a link that drops, the share of probes that meet a queue counts too | Slow overloads there: 4 of 8 missed, then 2 |
| After a halt a cut went by what had just been sent, which was nothing. Ten relays of 60 fell to their floor with no loss | A restart counts as a usual second | A halt of 3 s by stream at seed 0: 3.2 s, then within 3 |
| Connections that were pending when a halt ended each drew a second catch-up | Those catch-ups count as already late, which shuts the door at once | About 300 copies for 1,800 subscribers, then none. **No gain in time** |
| One late epoch made a crowd doubt its clocks and send nonces | It takes two late updates in a row | A feed 900 ms late: 2.07 extra requests each, then 1.81. At 200 ms it is 0.25 |
| A real failover's p95 and p99 were about 140 and 240 ms over its median: one and two steps to overloaded liars, I infer | The next step follows a round trip and 30 ms after one that draws no cookie | Up to 50 ms a step, by reckoning. The simulated p99 hardly moved, as its liars answer |
| The real refusals came from overloaded liars that held about 100 subscribers, where others held 10,000 | A crowd is measured against an even share, and a relay that has been raced refuses no lone joiner | `one_weak_relay_among_many_refuses_nobody`: up to 11 refused, then none |

## Old against new

The new side has the search's pause, which [has since gone](after-a-cut.md#no-pause).
Seeds 300 and 301, which were used for nothing else: 16 cases under every limit that they have, with the tests' sizes and bounds. Old is d3c94c1 and new is 722bd4a.

| Runs that miss | Old | New |
|---|---|---|
| Everyone cut off for 5 s, far or mixed, of 40 | 2 | 0 |
| The same near, on 60 relays of 30 leases, of 4 | 0 | **2** |
| Nothing reaches the subscribers for 30 s, of 40 | 8 | 8 |
| A narrowed link, of 32 | 1 | 0 |
| A halt of 3 s, of 80 | 7 | 0 |
| Twice a link's capacity, of 72 | 24 | 10 |
| Twice the processor's, of 16 | 4 | 0 |
| A lost relay, of 40 | 5 | 4 |
| A dead site's subscribers on two survivors, of 40 | 6 | **7** |
| A stall while a crowd joins, and shared machines, of 12 | 1 | 0 |
| All 376 | 58 | 31 |

Three known misses of seed 0 are gone. **Seed 0 is still green partly by selection:** of the variants that were run there, most failed one to six runs, and each failure led to the next change.
The fix for a halt's cut was first more general. That moved a listed miss of the heavy readers to a later assertion, so the narrower one was kept.

## Tried, and dropped

| Idea | Outcome |
|---|---|
| Marking leases that have lately lost something | It cured the policer, below, and failed four runs of seed 0 |
| Counting every share of probes on every link | Slow overloads passed, but sudden ones held 60 to 65%, and jitter shut doors on free links |
| Counting a lossy link as full at the door | No clear gain |
| A gentler restart of the rate | 0.1 s better after a short halt, and up to 0.9 s worse after a cut or a long halt |
| The first step together with the repair | A failover 80 ms sooner, for three times the requests when the feed is 200 ms late |

## What is missed

- **A link that drops the tail of each burst hides from the rate.** The same leases are last in each epoch, and one that has lost something is not marked for 10 s. One relay lost about 15% and saw 1%.
  That is why a dead site behind a policer may never recover. Real relays likewise overflow their machines' queues, at a cost of 1 to 2% of their packets.
  A sudden crowd by stream overfills a policer in any case, probably because a new stream gives no sample until its second mark.
- **A lasting queue in front of nearly all subscribers still shuts the doors,** and after about 15 s the joiners are a crowd and are refused. Echoes do not say how long they were held.
  That would need the kernel's timestamps in each driver, and would not show a queue in the network or a tunnel.
- **A near cut on relays of 30 leases** takes 1.4 to 1.6 s by datagram, where it took 0.9 to 1.0. Their restarted rate is twice their need, and the others no longer help. With 670 leases a relay it takes under 0.1 s, and 0.7 by stream.
- **3,000 streams that join one stalled relay** wait up to 5.8 s, where most runs took 3.
- **A one-way cut of 30 s behind a deep queue** takes 16 to over 40 s against 15. Its links stay full of catch-ups, and drop some.
- **Races still move subscribers to liars,** which are nearly empty and say so.
- **`tuning.rs` has 75 constants,** one more than before. No simpler rate was found.
