# What a browser costs a relay

**The problem.** A message by WebSocket inside TLS cost a relay 22 to 26 µs, and a probe had given uWebSockets 10.7. The aim was to remove the difference, and so to hold 25,000 browsers of the standard mix on a core, and 24,000 of `audience.toml`.

**Both aims are missed, and a browser's processor time did not measurably fall.** The difference was between two rigs: in the same benchmark, uWebSockets costs as much as the relay. About three fifths of each is the kernel taking TCP's acknowledgements.
What did fall is a browser's memory, by about 5 KB.

## How it was measured

The machine is a 32-core EPYC virtual machine without hardware counters. Runs used `kestrel.toml --wire --browsers --rate 100000`, on one relay. They are of two kinds.

- *Busy* runs had three cores, shared with other programs. Their figures are samples of `perf` at 3 kHz, sorted by call stack, for the sending threads and for all work on received packets. The feed is left out. Sampling inflates them, and two runs of one build differ by a tenth.
- *Quiet* runs had four cores of an idle machine, and give those cores' whole busy time.

## Where the time goes

Busy, with 9,000 browsers and 25,200 results a second. There were three rounds in turn, and the relays held everyone.

| µs for each result | 6400c78 | 18a9ccf | uWebSockets |
|---|---|---|---|
| Being interrupted | 9.1, 10.0, 8.2 | 10.0, 10.3, 8.7 | 8.8, 8.0, 8.3 |
| Processing acknowledgements | 4.0, 5.0, 3.8 | 4.7, 5.0, 4.2 | 4.3, 3.8, 4.0 |
| The kernel's sending, and other calls | 3.8, 4.2, 3.6 | 4.3, 4.4, 4.0 | 5.0, 4.5, 3.6 |
| TLS, WebSocket, copies and allocation | 1.6, 1.5, 1.4 | 1.3, 1.5, 1.3 | 5.1, 4.4, 4.1 for all its code |
| Proving and scheduling | 1.2, 1.2, 1.0 | 1.6, 1.6, 1.5 | |
| **All** | **19.8, 22.1, 18.2** | **22.0, 22.9, 19.7** | **23.5, 21.0, 20.0** |
| Rounds of receiving a second | 12,100–12,800 | 12,200–12,600 | 10,900–11,600 |

The newer build, which also has cohorts and a new policy under load, was 4 to 11% dearer in these pairs. In three earlier pairs, with a build between the two and without link-time optimisation, the differences were −3%, −7% and +19%.
Only the rise in proving and scheduling stands clear of the noise. I did not find its cause.

For each result the relay sends 1.17 packets and receives 1.07, and a sending thread is put on a core about once in a hundred results. So neither extra packets nor wake-ups are the cause.

**The interrupts are.** One comes for every two acknowledgements. In a trace it held a busy core up for 10 to 12 µs beside the packets' own processing, and samples put it near 20.
Of 13,400 in one second, 11,600 were raised by a subscriber's `read`. Linux acknowledges a short message when the program reads it, unless the connection has been idle. The subscribers with ten results a second get 71% of all results,
so their acknowledgements come one by one, at the swarm's pace and to any of the relay's cores.

The probe of uWebSockets had one server core, and one reader that verified nothing. I take it that its acknowledgements needed far fewer interrupts, but did not count them there.

## What was tried

The commit "Try holding, sorting and pinning a burst's writes", which the next one reverts, switches these each second within one run. It was measured on top of 09ac2a1. Quiet, with 18,000 browsers, and five seconds for each row. A *group* is the connections whose packets one core receives, by `SO_INCOMING_CPU`.

| Way of sending | Busy ms a second | Rounds of receiving a second |
|---|---|---|
| Seal and write each message in turn | 885 | 14,000 |
| Hold up to 4,096 writes, seal all, then write all | 845 | 12,700 |
| And write one group after another | 827 | 10,200 |
| And let only two threads write at once | 797 | 11,800 |
| *In a second run, each thread had one group:* | 872 | 12,100 |
| Hold and seal, with each thread pinned to its group's core | 865 | 11,600 |
| Hold and seal, with two threads at once | 807 | 10,400 |
| Hold and seal, with one thread at a time | 760 | 9,800 |

The wait's p99 was 45 ms over the first run, and 61 ms over the second, although only a quarter of that had one thread at a time.

| Option | Its own gain | Verdict |
|---|---|---|
| Seal a turn's writes in one pass, and fetch their state ahead | 10 to 18% of the connections' own code, relative to the rest of each profile, which is 1 to 2% of all. Measured together with the next row | Kept |
| rustls's unbuffered interface | A browser's heap fell from 12.3–12.8 KB to 7.3–7.8 in a crowd of 400. In a crowd of 1,600 it is 6.0–6.2 | Kept. A standby has the same layers |
| Hold writes beyond a turn | At most 4.5% above, with sealing. In a busy run, sealing alone gave 598 ms against 667, and with holding 629 | Not taken. It also hides waiting from the policy that measures it |
| Write group by group | 2% | Not taken. It needs holding, and I expect unequal round trips to scatter the acknowledgements again |
| Fewer threads at once | 4% for two, and 6% more for one | Not taken, since waits grow. `--threads` offers that trade |
| Pin each thread to its group's core | None | Not taken. In one busy run it held nobody, presumably as a thread could not leave a taken core |
| Bare keys in an array, outside rustls | At most 0.5 µs by the earlier probe | Not built. TLS's records stay in the library |

## Coalescing interrupts

The wire interrupts a core for any packet that finds its queue empty. Most network cards can wait and gather instead. `bench --wire --coalesce` does that every 500 µs, for any server.
**It changes the line and is no gain of the relay's,** so it is off by default. These runs alternated with those of the first table.

| µs for each result | 6400c78 | 18a9ccf | uWebSockets |
|---|---|---|---|
| With `--coalesce` | 16.7, 14.9, 18.8 | 17.3, 13.5, 18.2 | 18.5, 13.4, 21.6 |

That is about a fifth less on average, and nothing in the worst round. The timers and threads that stand in for a card take back about 3 µs. No real card was tried.

## The limit

25,000 browsers a core is 0.72 core for 18,000. With 0.14 to 0.2 for the feed, that leaves 10.3 to 11.5 µs for each of 50,400 results a second. A quiet relay takes about 16, of which the kernel has 85%, or 13.5.
So on this line **a relay with no code of its own would hold about 21,000.** Beyond that it takes fewer messages, or fewer interrupts from the card.

`audience.toml` has the same cause, and more feed and proving. One quiet run of dc6da50 took 1.36 cores for 18,000 browsers, of which being interrupted was 0.30, the feed 0.18, and the sending threads' own code 0.36.

## Handshakes

In one busy run with 3,000 joins a second, a handshake's own code took about 0.2 ms, half of it X25519. SHA-384 took 27 µs, because the swarm offers AES-256 first, where browsers offer AES-128 with SHA-256. Nothing was changed,
since a standby takes the handshake out of most failovers.

## Wrong guesses

- **That threads sleep and wake within a burst, or wake for acknowledgements.** Three threads were put on a core about 270 times a second in all.
- **That TCP's timers matter.** They take under 1%. One busy run of `audience.toml` under BBR showed no more timer interrupts than under CUBIC.
- **That acknowledgements are slow because another core sent the message.** They cost the same when pinned.
- **That writing group by group would remove most interrupts.** A model of the queue promised a fall to a quarter, and they fell by a fifth. The model had acknowledgements follow the writes, but they follow the reads.
