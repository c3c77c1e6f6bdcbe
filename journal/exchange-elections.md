# Replacing a leader quickly

Timeouts now follow the round trip, and a slow leader gives way: see [slow and far members](slow-and-far-members.md).

Acknowledgements must resume within 700 ms of a leader's death, and a busy machine must not cause elections. All figures
are from `crates/lab/examples/acks.rs` on 32 shared cores: three processes, 400,000 trades/s, and the time from the fault
to the first acknowledgement of a later epoch.

## Timeouts

In openraft a follower waits out the leader's lease, which equals the longest election timeout, and then a timeout. The
first three rows ran side by side, at a load of about 20.

| Heartbeat, timeouts | Silence before an election | Kills | Resumed, p50 | Max | Extra elections |
|---|---|---|---|---|---|
| 15, 40–70 ms | 110–140 ms | 9 | 156 ms | 226 | 0 |
| 40, 120–200, the first choice | 320–400 | 9 | 404 | 537 | 0 |
| 50, 150–300, openraft's default | 450–600 | 9 | 530 | 624 | 0 |
| **30, 100–150**, later, at a load of 30 to 43 | 250–300 | 8 | 341 | 506 | 0 |

The first choice was cautious for fear of spurious elections, and that fear was not borne out. With all three nodes and
32 busy loops on two cores for 38 s, neither of the first two rows had one. Heartbeats have their own connection, signing is
on other threads, and pre-vote needs both followers to have lost the leader.

The shortest row was still not taken. Loopback loses no packets, and on a real network one retransmission silences a
connection for 200 ms. That reason is untested here.

With the chosen row, a frozen leader took 344 ms (max 488, of 10), a wiped one 376 (523, of 9), and a killed one of five
nodes 355 (549, of 8).

## The publisher asks everyone

Following redirects costs a retry interval after the election, and a whole timeout whenever it tries the frozen node. So a
publisher that has no leader calls all nodes at once, and each keeps the request until it leads. A frozen leader then
costs what a killed one does, as the figures above show.

## A leader that is alive and useless

Raft keeps a leader for as long as its heartbeats flow, even if its signing thread is stuck on a dead disk. So a leader that
applies nothing for a second hands over. It does so only if committed entries are waiting, since otherwise the next leader
would wait for the same disks.

The rule fired when it should not have, three times in a row, while three nodes signed an hour's outage. A second run
stalled at the same epoch, 32,799: after 1,024 pages the archive syncs 2,048 files at once, on every node. That can still
pass the lead around, but each hand-over took 20 to 30 ms and nothing was being served yet. An hour of empty epochs took 4 to
7 s to sign.

### Keeping a leader that is busy with a backlog

After a pause of every disk one entry seals a whole page. On a loaded machine that can take so long that the leader counts as stuck, and hands over for nothing.
de7270d let it stay as long as it signed anything. Then a leader that alone signed slowly, at 240 ms for each 20 ms epoch, stopped proposing after 17 s and was never replaced,
so two healthy followers halted with it. Without that rule it hands over at that point. One needless hand-over is cheaper than a halt, and the rule was taken out.
