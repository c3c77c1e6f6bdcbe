# A rate that cannot starve, and a door that follows the spare room

**Problem.** On a starved machine, 129 and 209 of 2,000 browsers had no first result in time. The simulated opening bell took 16 s, and a relay without room left 38 to 234 of 1,800 untold.
The relay's [measure of its link](relay-under-load.md) had about 25 named constants. [The manual](../docs/delivery.md#a-relay-under-load) has the rules that replaced it.

## The cause

Each thread logged its state in real runs. The log is from the first draft below, which failed in the same way; the old code was only read.
A stalled subscriber's machine delays echoes, and the relay cut its rate to under 100 packets a second for 80 leases. Updates then waited for the rate, and that wait counted as load, which shut the door.
Few marks left, so the rate hardly grew again. The simulated bell had a second cause: each dip in the spare room reset the joiners' pace to nothing.

## The rules

1. **The rate only spreads updates.** It stays at 1.4 times what they need, and above what the link has just passed. Only seconds of congestion lower that floor, to 0.9. It grows with the cube of the wait that it causes.
2. **Seats are a share of the spare room,** which is worked out from the load.

One test for loss replaces the cases for stalls, outages, repairs and bad paths: a mark is lost once a later one has overtaken it.

## What each change gained

These are simulated, from one or two seeds, and each row is measured against the draft before it. Overload is chaotic, so small differences mean nothing. A row that names several changes was not separated.

| Change | Scene | Before | After |
|---|---|---|---|
| A floor under the rate, and steering by ticks in place of rounds | First results over lossy lines, p99 | Never | 1.3 s |
| The same | Recovery after swamped machines | Over 10 s | 5 s |
| A steady share of the spare room, and a load of 0.85, with the changes above | `bell.toml`, first result p99 | 11.1 s | 9.3 s |
| Six probes remembered, not ten | Late in a rush by stream | About 4% | 0.8% |
| Strangers yield to live updates in an overload | Late of the first crowd behind a short queue | 14% | 6% |
| Loss is no load unless joiners come | A failover behind a short queue, p99 | 1.28 s | 0.37 s |
| A silent lease's marks are no loss | Every stream's address changes | 8.4 s | 2.4 s |
| Joiners who wait raise the rate | First results after a burst of loss, p90 | 16.6 s | 4.2 s |
| But not after seconds of congestion | Late of the first crowd behind a policer | 10 to 12% | 3 to 5% |
| Strangers keep every ninth turn, and one with a cookie is told to wait | Untold by datagram | 107 | 0 |
| A full processor is no passing trouble, and those who resume are refused at once | Untold browsers | 107 | 21 |
| An outage lasts until the next echo | A one-way cut of 30 s | 27 s | 15 s |

Relays now start at 200,000 packets a second. On separate machines that ended the drops in their own devices. The cost of waking for that pace was cut by resting 3.5 ms between batches, which was not measured.

## What failed

| Tried | Outcome |
|---|---|
| Rounds of marks, and a floor of half of the need | 41 missed limits against 18. Real runs left 158 and 358 unserved |
| Growth that quickens with the time since a cut | Streams behind a policer never recovered, since it was tried every 4 s |
| A pace with no memory, quick whenever the relay is idle | A policer gives no warning, and 32 to 69% of the first crowd were late |
| Strangers always yield to live updates | A change of every address took 6.6 s against 2 |
| Everyone who resumes gets the room that was spare before | After a halt of 20 s relays sent copies of each other's catch-ups, and took over 30 s |
| Trying the link afresh after a halt | It took that halt from about 12 s to 8.8, but slowed five small scenes on free links beyond their limits |
| Accepting 2.5 times the connections at a full relay | No more browsers were told. The processor was the limit |

## Results

The worst of seeds 200 to 204, which were not used for tuning:

| Case | By datagram | As browsers |
|---|---|---|
| `bell.toml`, first result p99, with nobody refused | 9.3 s | 9.2 s |
| A region is lost, longest wait p99, with the subscriber's own changes | 1.3 s | 0.7 s |
| Two are lost: unserved and not told | 0 | **23** |

Real runs of 2,000 browsers through a cut used drafts of the new rules, without link-time optimisation. With the machine's load average at 50 to 70, the old relay left 129 and 209 unserved, and the new one none in two runs.
The first of those two had 874 still behind 4 s after the cut. At a load average of 35 both served everyone, and the new one took 1.8 s to recover against 1.1, with a wait p99 of 73 to 195 ms against 48 to 108.

## What is still missed

- A relay whose processor is full accepts few connections, so some browsers are not told.
- Twice the capacity of a shared link with a queue of 13 ms holds about 60% where 65% is asked. Between 5 and 35% of the first crowd are late, which is often worse than before.
- A halt of 20 s takes small relays behind deep queues 12 s, and took 7 to 10. It and one-way cuts pass 2.5 times the calm packets.
- After a stall, 3,000 joiners at one nearly empty relay take up to 8 s, and took 1.5. On a mixed network they took up to 14 s.
- Readers that catch up on megabytes still make a quarter of the others' results late.
- The relay has 33 named tuning constants, and had 47. About fifteen more numbers stand in `rate.rs` and `room.rs`. Probes, marks, the load, the late notice and the heavy jobs' line all remain.
