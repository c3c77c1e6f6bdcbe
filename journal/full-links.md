# When a link is full

The design here has been replaced: see [rate-and-door](rate-and-door.md).

**The problem.** Two runs on separate machines [collapsed and never recovered](scale.md#two-collapses), and the
[first gauge](overload.md#the-link) had only damped that. Past capacity, the admitted should stay held and the rest be refused.

**The test.** A shaped loopback (`docs/benchmarking.md` at a221f76): all subscribers' packets, both ways, pass one queue that carries
15,000 a second. Two relays of one thread are offered 5,500 subscribers of the standard mix, about a fifth more than fit. They join at 185 a second,
which alone takes a sixth of the link. The market has 20,000 trades/s, and up to three runs shared three cores.

## What filled the link

I expected resends, and built for them first. They were the smaller part. With dfd18f8 the link carried 16,000 packets a second
to the end, and 1,200 refusals a second took most of them. **A refusal costs about 12 packets, as much as four seconds of results**, so a crowd that
is turned away and tries again every few seconds costs more than serving it would. Shedding made it worse, by adding to that crowd.

Each row adds to the one before, in one run each, with a queue of 100 ms. Only the first and last have a commit.

| The relay and its subscribers | Held | Undelivered at the end |
|---|---|---|
| dfd18f8 | 0 | 308,404 |
| The rate follows losses and scouts, updates merge, lateness is announced, no TCP detour on a live path, and a backoff after three refusals | 0 | 316,988 |
| A refusal of its own kind, whose backoff also holds probes | 0 | 130,243 |
| Announced lateness also postpones probes | 0 | 66,856 |
| Every connection counts towards the backoff, answered or not. Joiners are refused at their nonce. Readings take 300 ms, not 500, and the cut grows with the loss | 4,069, at a p99 of 121 ms | 0 |
| 6101150: gentler cuts, and rests for single paths | 3,839, at 122 ms | 0 |

The fifth row changed four things at once. I believe that counting every connection mattered most: at 50% loss few connections hear their refusal, so a
backoff that counted refusals hardly started, and 2,000 to 3,000 connections a second were opened.

## The choices

- **Queue in the relay.** The old pace never fell below the demand, so the excess queued in the network, where it is lost or sent twice. In the relay, two epochs of one
  connection merge into one packet. No rule picks whom to merge: it follows from a queue that outlasts an epoch. A delay of 150 ms saves about a third of the standard mix's packets, by calculation.
- **Scouts.** A request to resend comes only once the queue is 150 ms long. About 8 updates an epoch go by TCP, and their acknowledgements show 50 ms.
- **Keep the datagrams.** Falling back to TCP after a loss doubles a connection's packets, and so made a full link fuller. It is now only for a path on which nothing arrives.
- **Say that it is late.** [Two earlier tries](scale.md#two-collapses) had the subscriber guess from the lag, and failed the test that a lost datagram costs under a quarter second, since jitter
  looks the same. Now the relay says so, or two datagrams in a row beat their own repairs, which loss never causes. That test passes unchanged.
- **A kind of refusal for it.** A steep backoff after every refusal would keep subscribers from a relay that is only starting.

## What went wrong

- *False alarms.* On a busy loopback, 6101150 took a relay's own lateness for a full link, [refused resumes in a failover](mass-failover.md), and
  the 40 s backoff left results undelivered. A subscriber that has had results now waits 8 s at most.
- *Pauses of the network.* Between virtual machines, bare sockets showed pauses of 100 to 210 ms. With de7dc0c a second pause confirmed a full link, and a relay machine
  that sent 20,000 packets a second, a fifth of what bare sockets could, reached a delay of 280 ms and refused 37 subscribers. Since 42daa05 a link must stay full for over half a second. That reacts later to a real overload.
- *A liar could use it.* A relay that announced lateness and then fell silent kept stale subscribers for up to 39 s. Review found it, and 2300fec fixed it.
- *One result on time ended the backoff.* A subscriber behind a full link moved, got one prompt result from a relay that knew nothing of its path, and started over. In one of two runs, such subscribers
  were still late 60 s after their link was restored. The backoff now outlasts that result by 5 s.
- *Sending a refusal and the close in one packet* (`TCP_CORK`) failed four relay tests with silent connections, and was dropped.

## Every run of the landed versions

Each cell gives the subscribers held, with the wait's p99 in milliseconds. A run that held nobody gives its undelivered results. Those who were refused
at first and admitted later do not count as held, so the link served more: about 4,650 by datagram with the long queue.

| Commit | Queue of 100 ms | Queue of 13 ms | Queue of 100 ms, TCP alone |
|---|---|---|---|
| dfd18f8 | **0** (308,404) | **0** (463) | **0** (1,459) |
| 6101150 | 3,839 at 122 | 3,381 at 175 | 2,467 at 143 |
| ccc718e | 4,292 at 126 | 3,331 at 138 | **0** (15,787) |
| 42daa05 | 4,243 at 127 | **0** (0) | 2,655 at 162 |
| 45d57ad | 4,053 at 138; 4,102 at 126; **0** (54) | 727 at 307; **0** (0); **0** (14) | 2,832 at 212; 2,607 at 158; 2,665 at 163 |
| 644643d | 4,417 at 146; 4,281 at 136; 4,091 at 131; 4,365 at 139 | 2,785 at 218; **0** three times (19 to 40) | 2,650 at 179; 1,765 at 218; 2,563 at 151; 2,678 at 163 |

**The cure for false alarms cost the short queue.** It held in both runs before de7dc0c and 42daa05, and in one of eight after them. Those
commits also shortened the backoff, and I did not separate the causes. 644643d cuts at once on a link that is already refusing, which did not bring it back. I kept
the cure, since a healthy link matters more. Late results in those failed runs were falling at the end, where with dfd18f8 they stayed level.

Two more cases narrow the link for 15 s and then restore it. The table gives how long results stayed late after that.

| Commit | 3,000 subscribers, from 15,000 packets a second to 6,000 | A quarter of 4,000 behind a link of their own, from 5,000 to 2,000 |
|---|---|---|
| dfd18f8 | Not recovered in 60 s | Not recovered |
| 6101150 | 53 s | Not recovered, but falling |
| A draft of ccc718e | 53 s | 53 s, twice |
| 45d57ad | 41 s | Not recovered |

Every one of these runs failed with 62 to 4,773 undelivered results. Where all had recovered, those were presumably owed to subscribers whose stay ended meanwhile.
About a dozen more runs of drafts, on the short queue, on these two cases and on a link of 9,000, guided the work and are not listed.

## What this did not cure

[Pings](pings.md) took these up.

- **The margin is thin while a crowd is joining.** Refusals then take a third to a half of the link, and nothing paces them. The runs above that held nobody tipped over in that phase.
- **A link that suddenly shrinks below the demand makes nearly everyone on it stale** until it is restored. Repairs go by TCP, which stalls at such loss. Repair by datagram might help, and was not tried.
- **Subscribers who share a full link of their own may not recover.** Their probes keep it full.
- **A relay that runs out of processor still collapses, and can take the others with it.** See [scale](scale.md#the-limit-was-the-processor).
