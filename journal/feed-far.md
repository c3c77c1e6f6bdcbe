# Getting the feed to far relays

**Problem.** Every relay had been tested beside its exchange, on machines that use BBR. *Far* here means 40 ms round trips, 0.5% loss each way and
CUBIC. With 60 far relays at 400,000 trades/s, the median relay of the first release (`a221f76`) was 6 s behind at the first look, 18 s at the second and
30 s at the third, 15 s apart. It got about a quarter of the feed. Besides, its [tree](feed-distribution.md) put one company's feed in another's hands.

**How it was measured.** Real processes on 76 virtual machines (AMD EPYC, MTU 1,500, default settings): 3 exchange nodes of 8 cores, 12 relays of the
operator's with 2 cores (later 4), 60 sites with 2, and `tickproof generate --rate 400000`. The processes kept running while the network's conditions changed, and a
cell is 13 to 24 s. Times run from an epoch's end until a site has rebuilt it, from `--log tickproof_feed::follow=trace,tickproof_exchange::sealer=debug`,
corrected by a clock probe each second. The machines' traffic passes a tunnel that carries about 100 MB/s, so each copy of an epoch takes 2 ms, and 6 in a burst.

## Erasure code, or TCP with BBR

Both are in the code, since the stream is also what a path without UDP gets. Three runs each of `6d0271d`, p50 and p99 in ms:

| | Rebuilt | Received | Copies a site, with IP headers |
|---|---|---|---|
| Pieces with Reed-Solomon spares | 68, 136; 69, 135; 69, 140 | 58, 93; 59, 87; 59, 87 | 1.13 |
| TCP with BBR asked for on the socket | 116, 378; 118, 1,683; 116, 265 | 105, 366; 108, 1,656; 105, 237 | 1.06 to 1.09 |

An epoch is 170 packets, so more than half lose one, and a stream then waits a round trip. The code costs 6% more bytes and saves 48 ms at the median.

### QUIC

`examples/quic.rs` at `45b519e` sends 300 epochs of noise over an emulated far line on one busy machine, by quinn with a stream for each epoch, or as bare pieces that are never repaired.
Three runs; p50 and p99 in ms from sending, of which 20 is distance, without the first 30 epochs:

| | 227 KB an epoch | 667 KB | Copies at 227 KB |
|---|---|---|---|
| The code | 30, 32; 30, 33; 30, 35 | 50, 53; 50, 54; 50, 59 | 1.083 |
| QUIC with BBR | 67, 110; 68, 130; 69, 118 | 71, 155; 73, 134; 84, 129 | 1.049 |
| The same without loss | 22, 24; 35, 37; 38, 40 | | 1.043 |
| QUIC with CUBIC, quinn's default | It carried under a third of the feed | | |

QUIC waits a round trip for most epochs, and two for some. The code lost no epoch, and stays. The prototype keeps about the pace that a path starts with, which its second column shows.

### Restarting BBR: a wrong fix

In the stream's two bad runs some connections delivered a third of the feed's rate for 10 s. I took that for BBR leaving its start-up too early, and had a server restart BBR
when epochs piled up (`20df23f`). One later run in three then had a p99 of 3.3 s.

The restart was the cause. Linux starts BBR from the connection's shortest round trip of the last five minutes, and those runs had lengthened the line under open connections. So the window fitted
1 ms and not 40, and each restart, 3 s apart, renewed that figure before it could expire. BBR alone forgets it after 10 s, which may be what the first two runs showed. A change of route does the same.

On an emulated line that goes from 1 ms to far, with UDP blocked 15 s later, four runs of 36 s had these p99:

| With the restart | Without (`968db0a`) |
|---|---|
| 3,639; 3,682; 3,717; 3,727 ms | 188; 193; 281; **703** |

What remains is BBR's own pause of 200 ms every 10 s. In the worst run the first one took 1.6 s to make up. The few epochs around the moment when UDP stops are up to 550 ms late.

### Random loss is no full queue

Any sample that lost over 3% cut the pace, so on a path that loses 2% or more by chance it fell to its slowest. A cut now needs more than the path's own mean loss explains (`92bb9b0`).
Simulated medians from signing, three seeds, in ms:

| Line | Before | Quicken whenever no cut is due | And only after samples under 3%: chosen |
|---|---|---|---|
| 2% loss | 87 | 22 | 23–25 |
| 5% | 86 | 22 | 34–36 |
| 12 MB/s with a queue of 1 ms, one seed; copies | 58; 1.11 | 43; 1.27 | 44; 1.22 |

The middle rule let the pace drive up the very loss that it is judged by. The chosen one does so less, but on such a line it still sends a tenth more than before.

## Direct, or a tree

The same transport was run as a tree, by `--upstream`: 12 sites fed by the operator, each feeding 4 more that are far from it. One run:

| | p50, p99 (ms) | The operator's copies |
|---|---|---|
| Every site directly | 68, 136 | 68 |
| Tree, first level | 66, 185 | 14 |
| Tree, second level | 92, 199, leaving out one site | |

That site's parent was a slow machine, and it stayed 9 s behind. The tree saves four fifths of 1.2 Gbit/s, and costs a hop and a dependence on a rival. Direct won. The
released tree, which could change parents, is at `a221f76`, and the first paragraph has its result.

## Compression

`00b6428` sends epochs as they are, and `e1e12ac` compresses them again with `zstd -1`. That change was applied to `8489db1` for one run of 9 s a cell. The time is
from signing until one of the operator's relays has checked the epoch, with four fed by each node:

| Trades/s | Plain: kB; p50, p99 (ms) | Compressed |
|---|---|---|
| 400,000 | 319; 7, 22 | 227; 7, 18 |
| 1,200,000 | 943; 23, 64 | 667; 20, 44 |

Compression saves 29% of every line, and is no slower even at 100 MB/s. A relay passes on the bytes that it got, so only the exchange compresses.

## What the runs found

- **Relays herded.** Each stall of a machine doubled the time that its relays stayed away. After two minutes all 12 of the operator's relays followed one node, and in a
  burst their hop took 49 ms at the median. Every upstream's beats are heard anyway, so lateness now ends when those are on time. The hop fell to 24 ms, and moves in
  20 quiet seconds from 66 to none.
- **Catching up yielded to nothing.** History slows down when its round trip grows, and took delayed acknowledgements for a queue. A restarted relay crawled at 300 kB/s,
  which is slower than the feed. Catching up no longer yields, and a file's reader acknowledges at once.
- **Rivals.** `examples/rival.rs` ran at 59 sites, and at 10 more as a stranger. The 60th was 2.3 s late at the median. Priorities held in the simulation only because it told each
  machine its line's rate. The default was 250 MB/s, so the queue formed in the network, and packing files took the cores. With `--feed-bytes 20MB` it was worse: the site
  had fallen behind, and caught up in one queue with the rivals, so never. A machine now presumes a line no wider than a burst needs, owes each of its own sites one and a half
  copies whether behind or not, and packs history at a lower priority (`9eb0f90`, `8489db1`). In three windows the 60th's p99 was then 124, 99 and 89 ms, against 88 to 92 in quiet ones, and
  its median 61 to 65 against 63. The operator's relays had 4 cores by then, and were 40% busy.
- **That fix made the herd costly.** After all upstreams restarted, or in a burst, sites gathered at the first machine to answer. It owed them nothing, and they went home only once
  level, so they stayed up to 5 s late for half a minute. They now go home from behind (`47f84d4`).

## The table

`406b589` on 76 virtual machines: 3 nodes of 7 cores, 12 relays of the operator's with 3, and 60 sites with 2, timed by `python/benchmarks/feed.py`. These are **three rounds of one deployment**, not
three runs, with 8 to 15 s a cell. The rivals and the wiping were done once. Times are p50 and p99 in ms, and limits include the 20 ms allowed for the hop, agreement and proofs.

| Case | Rounds | Limit | |
|---|---|---|---|
| Far | 54, 79; 54, 84; 54, 79 | 80, 110 | Met, also without the 20 |
| Far, 1.2 million trades/s | 93, 251; 90, 729; 90, 185 | p99 150 | **Missed** |
| 120 ms, no loss | 94, 123; 93, 131; 94, 122 | p99 160 | Met |
| 5% loss | 58, 97; 58, 101; 58, 86 | p99 420 | Met |
| No UDP | 94, 273; 103, 906; 106, 726 | p99 420 | **Missed** in two |
| A feeding machine dies: the latest epoch | 164; 194; 134 | 320 | Met |
| It freezes | 117; 110; 124 | 320 | Met |
| The 60th site's p99 among rivals, in three windows | 95; 209; 196, against 75; 104; 89 | 10 more | **Missed** |
| The operator's egress, far, in copies a site | 1.133; 1.134; 1.131 | 1.15 | Met |
| Three wiped sites are whole after | 75, 77 and 83 s, with live p99 of 86 to 103 | 90 s | Met |

Far, the stages ended at these medians: built 14, recorded 19 to 20, offered 22 to 23, checked by the operator's relay 24 to 25, at the site 48 to 49, rebuilt 54. The body was at the site after 43.
So agreement costs 5 to 6 ms and the operator's hop 2 to 3. What the new proofs add was not timed apart here.

**The burst.** The median site had a page's end after 119 to 142 ms, which leaves little room. The tail was a few sites at a time, 190 to 350 ms late while the operator's relays had the epoch after 50. Every site
that passed 200 ms had changed upstream, and there were 13 to 33 moves a second against 2 to 4. A site away from home is owed nothing, so a move made because one relay announced late probably costs more than
it saves; the records cannot show which came first. In the second round the exchange also committed 90 to 190 ms late for half a second, and some sites took over a second to make that up.

**No UDP.** Between 5 and 24 sites of 60 had a spell of about a second at 400 to 1,300 ms, and all recovered. That is the shape which [BBR's pause](#restarting-bbr-a-wrong-fix) has on the emulated line, where a site
then catches up slowly. No socket was inspected on these machines. The first two seconds after UDP stopped are outside the cells, and had epochs up to 2.7 s late.

**Rivals.** The 60th's median did not move: 53 to 57 against 55. In 30 s it had three spells of two or three epochs at 140 to 255 ms, which is the p99 of a window of 100. In each it left home and came back, and the body never came ahead, though every
one of the operator's relays had the epoch on time. They were sending 47 MB/s each. Whether it left for a late beat and then queued behind rivals, or lost its pieces first, is not known.

Two of the three nodes also applied a commit over 60 ms late, mostly by 130, 14 and 21 times in 300 s. That may be much of what makes sites move, and was later [traced to BBR](slow-and-far-members.md#one-lost-packet).

[A later entry](feed-hedging.md) reproduces these misses on one machine, and changes when a relay moves.

## The table, with bodies in columns

Three runs of 368d0f2's feed, each a new deployment of 426 s on the same 73 virtual machines: 3 nodes of 6 cores, 9 relays of the operator's with 4, and 60 sites with 2.
The feed's code has not changed since. Cells are 15 to 30 s. Times are p50 and p99 in ms, and limits include the 20 ms allowed for the hop, agreement and proofs.

| Case | Runs | Limit | |
|---|---|---|---|
| Far | 59, 82; 58, 83; 60, 82 | 80, 110 | Met, also without the 20 |
| Far, 1.2 million trades/s | 102, 149; 97, 141; 100, 168 | p99 150 | **Missed** in one |
| 120 ms, no loss | 107, 140; 104, 134; 103, 134 | p99 160 | Met |
| 5% loss | 67, 94; 67, 92; 67, 94 | p99 420 | Met |
| No UDP | 100, 197; 99, 204; 100, 203 | p99 420 | Met |
| A feeding machine dies silently: the latest epoch | 209; 216; 198 | 320 | Met |
| It freezes | 213; 200; 218 | 320 | Met |
| The 60th site's p99 among rivals | 92; 110; 109, against 85; 100; 81 in a quiet window as long | 10 more | **Missed** in two, one by 0.3 ms |
| The operator's egress, far, in copies a site | 1.147; 1.149; 1.142 | 1.15 | Met. A copy is half as long as before |
| Three wiped sites are whole after | All over 94 s; 86, 87, over 94; 90, 92, over 94 | 90 s | **Missed.** Live p99 was 92 to 115 |

- **The far cell was moved after the runs,** from seconds 3 to 25 to seconds 10 to 25. In the second run the nodes were started only at second 2, so the first cell held a cold start, with a p99 of 3.7 s. The first run had 60, 85 in it.
- **Quiet windows differ by more than the rivals' limit.** One site's p99 is its second or third worst epoch, and two shorter quiet windows of each run had 72 to 167.
- **History is the price of the rivals' gain.** Since it may take only 8% of an upstream's cores, a wiped site fetches about two files a second, where it was whole after 75 to 83 s.
  When the rivals began, at second 95, the sites of the first run had 22 to 39 files to go, and got hardly any in the next 25 s. So rivals can hold up another's history, though not its live epochs.
- **Medians are 3 to 13 ms later than before,** with 6.7 sites to an upstream where there were 5, and each hop restores the body. In the burst the stages ended at: built 25 to 27, offered 38 to 43, at the operator's relay 47 to 51, at the site 84 to 87, rebuilt 97 to 100 (second and third runs).
- **With upstreams of 2 cores** and 4 sites each, d3c94c1 had 54, 74 far, 92, 154 in the burst and 100, 196 among rivals. [Its successor's figures](feed-columns.md) led to the bound on history.

## Earlier results

p50 and p99 in ms. The last fix was then shown only in the simulation (`sites_that_have_crowded_one_machine_go_home_while_they_are_still_behind`, which failed
without it).

| Case | `6d0271d`, three runs | `8489db1`, with cheaper page ends | Wanted, with 20 ms for the hop, agreement and proofs |
|---|---|---|---|
| Far | 68, 136; 69, 135; 69, 140 | Herded in all three: p99 908 to 3,227. With a machine failing and no herd, 57 to 59, 87 to 112 | 80, 110 |
| Far, 1.2 million trades/s | 133, 290; 132, 275; 132, 256 | 104, 181; herded in two | p99 150 |
| 120 ms, no loss | 107, 174; 107, 167; 109, 193 | 97, 127; 98, 132; herded in one | p99 160 |
| 5% loss | 129, 214; 129, 216; 129, 245 | 117, 146; 118, 155; herded in one | p99 420 |
| No UDP | 116, 378; 118, 1,683; 116, 265 | 102, 198; 104, 227; p99 3,301 in one | p99 420 |
| A feeding machine dies: the latest epoch | 406; 472; 515 | 123; 126; herded in one | 320 |
| It freezes | 188; 212; 165 | 183; 185; herded in one | 320 |
| The operator's egress, in copies a site | 1.13 in each | 1.13 without a herd | 1.15 |

At `8489db1` and 400,000 trades/s the stages took, at p50 and p99: commit 4, 7; building 6, 15; agreement on the head 0, 5; signing about 3; the operator's hop 7, 18; the
way to the site about 29, of which 20 is distance; rebuilding 8, 27. The first release signed and rebuilt in about 15 ms, so the new proofs and the agreement add about 6 at the median.

The p99 is a page's end, which is one epoch in 32: at `6d0271d` it took 33 ms to build and 46 to rebuild on two cores. In the burst the one clean run had a median of 167 at page
ends and 103 elsewhere. Each hop took over 20 ms there, mostly for four or five copies through the tunnel. At 5% loss the pace fell to its slowest, which cost 58 ms at the median.
[Bodies now go ahead](body-ahead.md). After a death, the late epochs at `6d0271d` came when sites returned to the restarted machine before datagrams could flow,
or on one slow site.

Three wiped sites, before the line was presumed, had over five minutes of history after 57, 63 and 72 s, with live p99 of 149 to 167 against about 130 elsewhere. At `8489db1` their live p99 was 95 to 103.
They were stopped after about 78 s, with 22 to 38 of 228 files to go, of a history as large as seven minutes'.

With 1.2 million trades/s in 10,000 symbols and a relay of 2 cores beside each node, one run of `6d0271d` took: commit 9, 61; building 31, 99; agreement 0, 14; the feed 20, 54;
rebuilding 35, 215; in all 103, 320, against a p99 of 60 that was wanted. The fastest pace was then raised from 64 to 112 MB/s, and the code is now made while the first pieces travel. Neither was
measured by itself.

## Size

The crate was meant to shrink, and grew from 4,328 lines to about 5,660, or from 3,284 to about 4,300 without comments, blank lines and unit tests. The tree's slots, parents and pulls went.
Credentials, the code and its datagrams, the breaker, the shares of the line, and the check that history never forks came instead. No module imports itself through others.

Sending bodies ahead and other fixes added about 340. Stating each message's layout and each meter once, and dropping the restart of BBR, took off 123. **It is 5,880 lines, and the aim of 4,300 is missed.**
I saw no more repeats of any size, so the rest would have to come from dropping mechanisms. [Most were then tried without](feed-hedging.md#what-earns-its-place).
