# Forty thousand subscribers failing over at once

The design here has been replaced: see [failover-rules](failover-rules.md).

**The problem.** [The rules for leaving a relay](failover.md) were chosen in a model and tried with 6,000 displaced at an
eighth of the feed's rate. The target is 40,000 at the peak of a burst to 1.2 million trades/s, with a longest wait of
500 ms at p99 after a kill and 1 s after a freeze. This is what the full size showed. The first attempt missed both
targets, and [the second](#the-second-attempt) led to the current figures (`docs/performance.md` at a221f76). No failover gave a wrong or repeated result.

## Every run of the first attempt

All share one 32-core machine with other work. *Idle* is its lowest idle share over 2 s around the fault.

| Fault | Code | Idle | Displaced wait: p50, p99, max | Others' p99 |
|---|---|---|---|---|
| 7 of 10 killed, 57,000 in all | Before any change | 8%, and 0% earlier | 691, 1,806, 9,498 ms | 10,170 ms |
| | A session for each process | 31% | 279, 862, 12,109 | 88 |
| | Later nonce and knock, later reconnects | 1% | 540, 1,421, 1,814 | 136 |
| | Later request for datagrams too | 40% | 132, 605, 657 | 63 |
| 4 of 12 killed, 120,000 in all | Later nonce and knock, later reconnects | 1% | 440, 1,722, 2,678 | 262–320 by class |
| | Later request for datagrams too | 5% | 376, 1,284, 2,046 | 268 |
| | The same, with little else running | 9% | 268, 1,035, 1,346 | 154 |
| 4 of 12 frozen, 120,000 in all | Later nonce and knock, held probes | 0% | 1,787, 4,995, 17,933 | 357 |
| | Later request for datagrams too | 0% | 714, 3,357, 12,774 | 408 |
| | The same, with little else running | 3% | 572, 1,328, 3,565 | 195 |
| 4 of 12 killed, 60,000 in all | The same | 45% | 41, 281, 356 | 55 |
| 4 of 12 frozen, 60,000 in all | The same | 44% | 470, 819, 1,004 | 55 |

The idle share explains more of the differences than the code does, so these rows prove little about any one change.

- **The first run timed the scheduler.** Linux shares busy cores by session, and ten relays, three exchange nodes and
  the swarm were one session among several compilers. Each child now has its own.
- **The 12 s maximum was no failover.** 57,000 on three relays is past the 18,460 seats that each offers to new
  subscribers. Newcomers who first tried a dead relay counted as displaced, and then waited for a seat. They now count as refused.

## Where the time goes after a kill

A shortened run (one minute of history, the kill after 3 s) recorded each connection and result. For the 8,000 displaced
who are due every epoch, in ms after the kill:

| | First new connection: min, p50, max | From the last connection to a result: p50, p99 | p99 of the longest wait, all 40,000 |
|---|---|---|---|
| Before, under `perf` | 130, 226, 555 | 311, 757 | 1,067 |
| Later nonce and knock, later reconnects | 92, 205, 429 | 139, 371 | 596 |
| Later request for datagrams too, on a busier machine | 137, 256, 538 | 168, 305 | 691 |

- **Nobody learns of the death for 90 ms, and the last only after 430 to 550 ms.** A killed process's 5,700 connections
  close one after another. Meanwhile its port still accepts, so 8,400 subscribers connected to another dying relay and
  were reset later. This alone uses most of the 500 ms.
- **A resume was four exchanges, of which one was urgent.** Besides the query, it asked for a datagram ticket, knocked,
  confirmed, and sent a nonce. In the 1.3 s around the kill the swarm took 17 core-seconds and the relays' live threads 6.
  System calls were 45% of all samples, and hashing 6%. A subscriber whose bound on the time is tight now does the rest
  2 to 4 s later. One with a loose bound still sends its nonce at once, so a relay that held a nonce gains nothing.
- **A uniform wait is not an even load.** Each subscriber waited a random part of its spare time, which is itself uniform,
  so by calculation two thirds reconnected in the first 300 ms, in the way of those who were due. They now use the later half. In
  the model this and the later nonce cut the p99 from 220 to 169 ms at 50% load, and from 576 to 425 ms at 75%.

Not built: a second connection when a resume is 150 ms late. It would step round a dying relay's port, and double the
connections exactly when survivors are slow.

## When every relay is late

On separate machines whose links were full, 100,000 subscribers collapsed and stayed so, with 63,000 of them moving for an
overdue result. A probe often wins, because a new connection has no queue yet. Each move and each stale mark then
cancelled the probes' backoff.

A subscriber now counts its probes since a result last came on time, and after a few it waits 4 to 32 s between them. The
options differ in when that wait applies. In the model, with half of six relays frozen and survivors at 75% load:

| The wait applies | Free probes | Displaced p99 | Connections | Stale, of 8,000 |
|---|---|---|---|---|
| Never | | 2,559 ms | 41,508 | 6,400 |
| For 3 s after any update | 3 | 1,951 | 11,380 | 2,203 |
| The same | 2 | 3,157, and 2,984 at 50% load | 7,534 | 2,088 |
| For 3 s after a late update | 3 | 2,550 | 27,466 | 6,400 |
| The same | 1 | 2,546 | 18,357 | 6,400 |
| **Chosen: for 3 s after a late update or a probe's answer** | 3 | 2,395 | 26,426 | 6,390 |

The second row looks best and the third shows its flaw: whoever spends the free probes on other frozen relays stays on a dead
one for 3 s. With only two others frozen, three probes always suffice, which would not hold when a larger share freezes. The
chosen rule needs evidence that relays are slow and not dead. With every relay 1.5 s late, 100 subscribers make 264 probes a
minute where they made 930.

It damps the cascade and does not cure it. After 10 s at 130% of capacity and a return to 60%, the model's relays, which
have one unbounded queue, had not recovered 45 s later under any option tried. Only a relay that sheds load ends that.

## A freeze

In a shortened run, those whose result was due in the first epoch after the freeze waited 557 ms at the median. Those due 600 to
900 ms after it waited 1.7 s. So detection is quick enough, and the delay is a queue that builds at the survivors. With no
idle core, they answer probes more than 150 ms late, each subscriber opens another, and the 4,400 files that a survivor has
spare run out: 10,716 subscribers were refused for that in the second full run, and none in the third. A live thread gives new connections 150 µs
after each burst of up to 3 ms while updates are due. It now gives 500 µs.

## The second attempt

### A dead process closes its files from the top

The dying port was no law of nature. A script with 8,000 connections and 400 MB, killed once in each way, showed that Linux frees the
memory and then closes files from the highest number down. The listener has a low number, so it went last. In ms after the kill:

| Listener | Connections end by | First subscriber hears | Last hears | Port refuses | Subscribers' own closes take |
|---|---|---|---|---|---|
| Low | FIN | 70 | 174 | 172 | 115 |
| Low | Reset | 63 | 138 | 136 | 38 |
| High | FIN | 51 | 143 | 51 | 138 |
| **High** | **Reset** | 43 | 105 | 44 | 36 |

So the relay moves its listener above every connection, and sets `SO_LINGER` to zero until it has something to say in parting. At full size, subscribers
reset by a second dying relay fell from 4,107 and 6,854 to 35 and 157. That made hedging a late resume needless. A reset is not sent again if it is
lost, and that subscriber leaves by its timer. The first version also reset the answer to a stray HTTP request, which a test caught.

### One round trip after a sudden silence

A probe asked for a head, and only then for the query. Each round trip queues at a busy survivor, and meanwhile the next probe starts. A subscriber whose
relay was on time until it fell silent now sends both at once. Where relays are known to be late it still asks first, since a needless trial costs a
proof. Probes are also [paced by what they find](silent-relays.md). In the model, with half of six relays frozen:

| Option | Survivors at 50%: p99 | At 75%: p99, connections, stale | Killed, at 75%: p99 |
|---|---|---|---|
| Before | 820 ms | 2,395 ms, 26,426, 6,390 | 425 ms |
| **Chosen: both changes, with 300 to 500 ms of patience** | 816 | 1,229, 9,159, 705 | 432 |
| With 300 to 400 ms | 723 | 1,406, 11,711, 622 | 434 |
| With 200 to 300 ms | 623 | 1,336, 17,238, 347 | 1,575, and the test for a cascade fails |

A quicker timer was the obvious idea, and it pays only where there is room anyway. With 42,000 real subscribers on 8 cores, 300 to 400 ms took the
displaced p99 from 715 and 718 ms to 642 and 650, and the others' from 85 and 90 to 99 and 225.

### A relay took its own lateness for a full link

[The link's gauge](overload.md) arrived meanwhile, and on loopback it refused resumes in the middle of a failover. In one run 1,196 results were
still undelivered 15 s after the end, and the run failed. The likely cause is the subscribers' pause of up to 40 s after such refusals, which is now
8 s at most for one that has had results. With 48,000 subscribers starved on 8 cores, the gauge's evidence was logged:

| Evidence | Seen | What it really was |
|---|---|---|
| Retransmissions | 397 | Tail loss probes. In later runs the peer reported 99% as duplicates, and those are now subtracted |
| Lost datagrams | 350 | Taken to be requests that crossed a datagram which the relay sent late, since loopback dropped none |
| Late scouts | Only later, in relays that had been frozen | Probably a later request, which looks like the acknowledgement |

Until the link has set its pace, a worker now forgets all of it for 1.5 s after it has itself been 100 ms late. The first version forgot only the losses,
and refused 313 subscribers in one of four runs.

### Runs

*Short* runs have a minute of history and the fault after 5 s, and the others are the whole workload up to 40 or 42 s. *Own* is a machine with nothing else to do, though its host
was shared: its cores waited for the host's for 1 to 14 s in a short run, 57 to 125 s in those of e2e8ec7, and 5 to 20 s in those of 548179f. The idle figure is the lowest over 200 ms.

| Fault | Code | Machine | Idle | Displaced wait: p50, p99, max | Others' p99 | Notes |
|---|---|---|---|---|---|---|
| 7 of 10 killed, 57,000 | 7ed8b77, before | Own, short | 8% | 45, 391, 423 ms | 67 ms | |
| | 6617ac5, the port | Own, short | 5% | 95, 376, 412 | 118 | |
| | e2e8ec7, one round trip | Own | 13% | 61, 337, never | 103 | **Failed:** false full link |
| | 9468987, the gauge fixed | Shared | 3% | 53, 324, 398 | 59 | |
| 4 of 12 killed, 120,000 | 7ed8b77 | Own, short | 0% | 117, 626, 840 | 160 | |
| | 6617ac5 | Own, short | 2% | 150, 758, 1,018 | 202 | |
| | 6617ac5 | Shared, 30 s of history | 2% | 77, 246, 445 | 128 | |
| | e2e8ec7 | Own | 12% | 51, 246, 318 | 239 | Half not held; false full link |
| | 548179f | Own | 4% | 92, 322, 553 | 92 | |
| 4 of 12 frozen, 120,000 | 7ed8b77 | Own, short | 0% | 798, 1,519, 9,702 | 979 | Nobody held |
| | 6617ac5 | Own, short | 4% | 546, 1,518, 2,003 | 260 | Most not held |
| | 6617ac5 | Shared, 2 minutes of history | 5% | 513, 946, 1,250 | 148 | |
| | e2e8ec7 | Own | 6% | 543, 1,317, 4,685 | 157 | False full link |
| | 9468987 | Shared | 8% | 490, 892, 1,167 | 76 | |
| | 548179f | Own | 7% | 510, 915, 1,228 | 104 | |
| | 548179f | Own | 8% | 500, 908, 1,185 | 88 | |

At 119cb81 the p99 was 164, 256 and 322 ms on three survivors; 506, 258 and 268 on eight; and 918, 950 and 914 after a freeze. The miss had the least idle time
of its three (2%), and nothing else that was recorded sets it apart.

[Pings](pings.md) were then timed against 58cbdcf, which has none, in alternating runs on a busier host. These are the displaced subscribers' p99, and the longest wait of the three runs, in ms.

| Commit | Three survivors | Eight survivors | Freeze |
|---|---|---|---|
| 58cbdcf | 339, 146, 526; 635 | 525, 458, 325; 855 | 1,407, 926, 954; 2,805 |
| 5319f71, alternating with that | 300, 171, 144; 1,643 | 265, 273, 639; 992 | 1,068, 2,448, 740; 16,576 |
| 159f7ea, alone | | | 921, 699, 704; 1,421 |
| 58cbdcf again | 293, 266, 385; 479 | 1,912, 337, 288; 2,800 | 3,062, 894, 998; 7,898 |
| a05bcf3, alternating with that | 250, 303, 145; 1,572 | 946, 474, 260; 1,314 | 699, 695, 695; 1,046 |

A freeze is left some 200 ms sooner, and a kill no sooner. The longest wait on three survivors is worse in every run. Some 35 subscribers a run are now turned away by a full relay, which may be why.
In eight of these 39 runs, on old and new builds, the exchange's heads came late and few or none were held. I suspected the writing back of the generated history, but a small run showed only 340 MB waiting and no late heads. [The likely cause](late-heads.md) was found later.

With that mended, the two larger workloads ran in pairs, alternating with the build before. Each cell has the displaced subscribers' p99, the heads' p99, and how many of 120,000 were held if not all.

| Commit | Host withheld, s | Eight survivors | Freeze |
|---|---|---|---|
| 5562d49 | 402 | 1,089; 293; nobody | 1,144; 90; 101,993 |
| 1ef9a8d | 217 | 857; 65; 105,600 | 1,074; 45 |
| 5562d49 | 55 | 213; 26 | 1,221; 79 |
| 1ef9a8d | 18 | 322; 34 | 721; 26 |
| 5562d49 | 20 | 279; 29 | 712; 34 |
| 1ef9a8d | 61 | 261; 51 | 1,049; 63 |

The two builds fail over alike. The p99 follows the processor time that the host withheld, which was measured for a pair and not for each run. So on one machine a freeze has some 300 ms of margin, and a busy host takes it.

Two things in the table are not to this work's credit. The old code already met the target on three survivors, once it had a machine to itself. And the port's fix alone
gained nothing at 120,000, where the wait is a queue for cores: the same code gave 758 and 246 ms on two machines. Smaller proofs, a new allocator and
[a cheaper swarm](benchmark-swarm.md#cheaper-results) came between 6617ac5 and e2e8ec7, and their shares were not separated.

## Three times a relay's capacity

The first run reported nobody held and 383,593 skipped results. Both were the judge's doing. When the run ended and the admitted left,
the refused took their seats, began to catch up on a minute of results, and were cut off 15 s later. Their waits
also went into every class's p99. A subscriber who was refused and never served now leaves at the end, and its time
outside counts as a refusal and not as a wait. One who is refused after being served is judged as before.

Turning 37,000 away is not free. They came back 510,000 times in about 70 s, and the relay took 1.39 cores, against
0.63 for 18,000 alone on an idle machine.

## Long windows

Both runs were exact the first time. The one-hour run held only 620 of 1,000, because 380 subscribers with first windows of
2 MB each had 3.5 s to connect, and were still catching up 7 s into the measurement, on a machine with no idle core.
