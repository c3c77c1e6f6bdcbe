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

An epoch is 170 packets, so more than half lose one, and a stream then waits a round trip. The code costs 6% more bytes and saves 48 ms at the median. QUIC was not
built: its streams repair by retransmission too, so it would wait the same round trip.

The stream's two bad runs began with its connections. Some delivered a third of the feed's rate, and took 10 s to speed up, which looks like BBR leaving its start-up
too early. A server now restarts BBR when epochs pile up (`20df23f`). Two later runs had p99 198 and 227. On one machine with an emulated line the fault never
appeared, and p99 was 330 without the change and 340 with it, so its gain by itself is not shown.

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

## Results

p50 and p99 in ms. **The last fix was shown only in the simulation** (`sites_that_have_crowded_one_machine_go_home_while_they_are_still_behind`, which failed
without it). So no build has met the table in three runs of three.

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
ends and 103 elsewhere. Each hop took over 20 ms there, mostly for four or five copies through the tunnel. At 5% loss the pace falls to its slowest, which costs 58 ms at the median, because
random loss is taken for a full queue. That was left, as the case is well within its limit. After a death, the late epochs at `6d0271d` came when sites returned to the restarted machine before datagrams could flow,
or on one slow site.

Three wiped sites, before the line was presumed, had over five minutes of history after 57, 63 and 72 s, with live p99 of 149 to 167 against about 130 elsewhere. At `8489db1` their live p99 was 95 to 103.
They were stopped after about 78 s, with 22 to 38 of 228 files to go, of a history as large as seven minutes'.

With 1.2 million trades/s in 10,000 symbols and a relay of 2 cores beside each node, one run of `6d0271d` took: commit 9, 61; building 31, 99; agreement 0, 14; the feed 20, 54;
rebuilding 35, 215; in all 103, 320, against a p99 of 60 that was wanted. The fastest pace was then raised from 64 to 112 MB/s, and the code is now made while the first pieces travel. Neither was
measured by itself.

## Size

The crate was meant to shrink, and grew from 4,328 lines to about 5,660, or from 3,284 to about 4,300 without comments, blank lines and unit tests. The tree's slots, parents and pulls went.
Credentials, the code and its datagrams, the breaker, the shares of the line, and the check that history never forks came instead. No module imports itself through others.
