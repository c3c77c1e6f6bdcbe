# A crowd on a link that was 85% full of packets did not recover from a cut

- **Found by** the simulator's table of targets, and then left in the manual as a limit.
- **How it showed.** After a cut of 5 s, 960 subscribers of 12 relays took 18 to 25 s to recover on four of six seeds, and had not after 40 s on the other two. Some were refused.
- **Cause.** A trace showed a cycle of about 6 s. Merging drained the link's queue, the link then looked idle, and merging ended within a second or two. The queue came back, and the repairs and searches that it caused took the link's spare packets.
- **Fix.** For 70 s after a cut, merging is withdrawn no faster than the relay's certainty that the link is a limit, which fades over 20 s.
- **Test.** `a_crowd_gets_clear_of_a_cut_on_links_that_are_nearly_full_of_packets` in sim/tests/crowds/tipping.rs.
- **What failed.** [The bound on missing marks](../second-wave.md) had been blamed, and my own guess was that relays admit too many after a cut. These are the seconds to recover on seeds 0 to 7.

  | Rule | Recovered | Not within 40 s |
  |---|---|---|
  | Unchanged | 14 to 25 | 2 |
  | No bound while a queue stands | 18 to 27 | 2 |
  | No bound at all | 8 to 22 | 1 |
  | No resumer without a cookie for 5 s after a cut | | 8 |
  | Merging falls more slowly with certainty | 9 to 34 | 1 |
  | Merging does not fall while certainty is over a half | 8 to 10, but up to 3.5% late in the next 40 s | 0 |
  | **Merging falls no lower than certainty** | 7 to 10, and 19 once. Under 1% late afterwards, on four seeds | 0 |

  Applying the last rule to all congestion, and not only after a cut, made more results late in lasting overloads: up to 21% behind a policer, against 10%.
- **Cost.** After a cut and seconds of congestion, some subscribers get one update for two epochs for up to 20 s longer.

**What is left.** Some results are late at this load with no cut at all. These are the shares of late results over 80 s, once the crowd has recovered, and in the same run without the cut.

| Seed | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| No cut | 0.4% | 0.6% | 0.5% | 2.6% |
| After the cut | 1.3% | 1.4% | 0.9% | 0.8% |

The difference did not fade in those 80 s. Its cause was not found.
