# Simulated subscribers, and brokers to compare with

**Problem.** Tens of thousands of real state machines share a machine with the relay that they measure. Whatever
they do badly shows up as the relay's wait or the relay's CPU.

## The swarm's shape

A subscriber is the product's state machine on a non-blocking socket, in one `epoll` loop with about a thousand
others. It cost 0.61 core and 268 MiB for 5,000 subscribers of the standard mix (1cced69). Three choices were made
from reasoning, and their alternatives were not built:

- A first window can be megabytes (2.2 MB on average for one class of `window-hour.toml`), so subscribers verify it
  on a thread of their own kind and only then move to a thread for live updates.
- A turn reads at most 32 KiB, and a timeout first reads what has arrived, so that the swarm's own delay does not
  make a subscriber blame its relay.
- On loopback each subscriber has its own source address and its own datagram socket. One address has 28,000
  ports, and one shared datagram socket would make the relay's sends look cheaper than they are.

## The server was paying to wake its readers

A profile of the relay with 18,000 subscribers put 15% of its live threads' time in waking the swarm. On loopback
a `write` runs the receiver's side too, and if the reader sleeps in `epoll_wait` the writer wakes it. On a network
that is the other machine's work. It also tilts a comparison: a peer's subscribers verify nothing and sleep more,
so the peer would pay more of it than the relay.

Readers now pause for 0.5 ms after a round with work, and are seldom in `epoll_wait` during a burst. Alternate
runs, 18,000 subscribers over TCP, 40,000 trades/s, 8 s each, on 32 shared cores at a load of 18 to 59:

| Readers | Relay, cores | Floor, cores | Relay over floor | Relay's wait p50, ms | Floor's wait p50, ms |
|---|---|---|---|---|---|
| Sleep in `epoll_wait` | 0.842, 0.905 | 0.606, 0.665 | 1.39, 1.36 | 29, 23 | 483, 252 |
| Pause 0.5 ms | 0.650, 0.680 | 0.416, 0.492 | 1.56, 1.38 | 20, 20 | 22, 33 |

The pause was expected to add a little wait, and the medians fell. The floor's waits of hundreds of milliseconds
at two thirds of a core were not explained. Woken readers taking its processor would fit, but that was not checked.

The tag `baseline` is older than the pause, so about a quarter of any fall in relay CPU since then may be this
change to the harness. To compare like with like, apply commit ff48484 to it.

## Cheaper results

With 120,000 subscribers the swarm took twice the relays' CPU, and a failover had no cores left. At 30,000 it spent 24.5 µs on a result. The profile was flat, and
mostly first touches of a subscriber's memory, so the changes remove visits and not instructions:

| Waste | Change | Who gains |
|---|---|---|
| Each result left a timer behind, which woke the subscriber for nothing | A result puts the timer off | Every client |
| A table's 1,000 rows each counted a reference to their symbol: 7% of the swarm's profile | The rows share one list of names | Every client |
| A probe's answer and its update bore the same head, checked twice | A link's last head is not checked again | Every client |
| A datagram cost a read of the connection too | Only sockets that are ready are read | The swarm |
| All threads of a process locked one cache of signatures | One for each pair of threads | The swarm |

The first and the last two, run one after the other on an otherwise idle machine, took the swarm from 12.3 to 11.5 cores at 120,000 and from 6.6 to 5.6 at 57,000. The others were not
measured alone. Holding freed memory for 10 s, to spare the zeroing of huge pages in a burst, gave 2.8% and 7.6% of all samples in page faults against 7.8%, and was left.

## What a peer is given

Keeping the relay's real frames would take about 3.6 GB a minute at 18,000 subscribers (3,300 B a second each).
No peer compresses, so only their lengths matter, and the swarm records those anyway. A peer gets one topic for
each query and phase, and at each epoch's end a frame of the mean length that the topic's subscribers read. In the
first run of all three peers, each delivered the relay's 5,600 results a second and 2,247 B a second a subscriber.

Where there was a choice it favours the peer. It sends no first windows, its subscribers keep their connections
when they change query, and it has its frames at the epoch's end, 5 to 14 ms (median) before the exchange has signed.

Most subscribers have since come to share sockets and some checks: see [A cheaper swarm](cheaper-swarm.md).

## Sixty thousand far subscribers do not fit yet

The aim is that 60,000 subscribers of `audience.toml` run with `--far` on 32 cores, and that the report names no limit. Release 0.5.0 ran that for 30 s after a ramp of 20 s, with its default threads and with 16 in turn. It held nobody in any run.

| Threads | On time | Head p99, ms | Cores: swarm; relays; exchange; all |
|---|---|---|---|
| The default, 32 | 20%, 23%, 73% | 621, 636, 456 | 12.4 to 14.3; 5.9 to 6.8; 2.8; 27.6 to 30.4 |
| 16 | 67%, 64%, 57% | 506, 460, 316 | 12.8 to 12.9; 6.1 to 6.3; 2.8; 28.2 to 28.5 |

The host withheld 12 and 17 core-seconds in the two worst runs, and under 3 in the others. About 6.5 cores are left for the line, the load and the meters, with 540,000 packets a second.

- **The exchange is starved first.** Linux shares busy cores by session. The swarm has about 26 processes, each with a session, so a member gets no more than one of them. Commit 35466e50 lowers the swarm's sessions' priority. It is not measured, and so not in use.
- **The swarm's profile is flat,** and mostly the real verifier: allocating 8%, opening lanes 7%, and summing results up for the check about 9%. Smaller proofs will change it more than tuning would.
- **The line's time is the kernel's.** Three fifths are in writing packets, which runs TCP's receiving side, and waking threads is a large part of that.
- **Segmentation offload would halve the packets, and I did not use it.** A receiver would then acknowledge a whole update once, so relays would get an easier audience than far browsers are.
