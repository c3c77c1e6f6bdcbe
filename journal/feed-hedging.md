# Asking a second upstream, and a stream that loses its pace

**Problem.** [On 76 machines](feed-far.md#the-table) three rows were missed: the burst, the 60th site among rivals, and no UDP. Nothing here was run on separate machines, so
those rows stand as missed. Real processes ran on five cores of a shared, noisy machine, across an emulated far line.

## A move cost more than it saved

A relay that found an epoch late told its upstream to stop, and followed another, which owed it nothing. Now it asks the other for what that has announced, and the first
goes on (`69bf932`). `Follow` names a range, so the first can be told to skip what has come. Only a second that is first four times running is followed.

The simulation has 6 machines of 100 MB/s and 30 far sites. Each machine gets an epoch 60 to 160 ms late with the chance shown. Each world has a twin whose sites can reach only their home.
Three seeds, in ms from signing:

| | p99 of staying | Of moving | Of asking | Epochs over 15 ms later than the twin's: moving | Asking |
|---|---|---|---|---|---|
| Usual rate, 0.5% | 66; 120; 22 | 47; 98; 39 | 67; 98; 22 | 105; 135; 68 of 4,650 | 0; 0; 0 |
| Burst, 3% (asking as of `69bf932`) | 188; 179; 180 | 180; 191; 169 | 160; 159; 160 | 227; 239; 176 of 4,650 | 0; 0; 0 |
| One site among rivals, 3% | 155; 119; 158 | 167; 131; 156 | 155; 119; 151 | 39; 27; 30 of 305 | 0; 0; 1 |

Moving made an epoch up to 226 ms later than staying. The one later epoch of asking, by 43 ms, looks like a repair, since the twins lose different packets; it was not traced. `tests/simulation/late.rs` compares them without loss.

Asking has its limits:

- A far site still has a late epoch about 115 ms after the others. If over 1% of epochs reach an upstream that late, the burst's 150 ms cannot be met from here.
- Each request costs up to two copies of an epoch. The first row took 1.115 to 1.125 copies against 1.111 to 1.114, and the usual rate at 3% took 1.14 to **1.16** against 1.14.
- Both copies share the site's own line, so "never later" holds only where that has room.
- At first a machine that was steadily 70 ms late won every race and was never left, which doubled its sites' copies. The second now stays until the first announces on time (`23f7797`).

With real processes, 3 upstreams and 6 sites, one upstream was stopped for 60 to 160 ms every 1.5 s. Moves fell from 0.9–1.8 a second to none, and egress was 1.11 to 1.14 both ways.
**The p99 showed no gain:** 128, 94 and 106 ms from signing to the site before, and 124, 94 and 128 after. With one site among nine rivals it was 129, 70 and 87, and then 117, 88 and 114. The stalls
themselves set those figures. A freeze cost 127 ms at most from signing, and a death 78, in one run each. The burst does not fit five cores.

## No UDP

The guess was BBR's pause. `ss -ti` shows it, as a window of 4 packets for 200 ms, but it costs under 400 ms in all. The long spells come from BBR's estimate of the path, which falls from 5 MB/s
to between 0.06 and 1, and then climbs by a quarter a round. It falls on a link that has idled since it left BBR's start-up, which is where each pause used to send the site. That would explain why the first round on 76 machines passed and
the later ones did not. It also falls in mid-stream, probably because a stream with gaps gives so few samples that one poor one replaces them all.

Nine sites, in the second loss of UDP on the same connections; p99 until rebuilt, in ms, over 25 s:

| | Three runs | Latest epoch |
|---|---|---|
| Before | 807; 538; 739 | 1,062 |
| Asking, and restarting BBR when a stream resumes after idling (`5f201ac`) | 510; 322; 326, and 1,035 in a shorter run | 1,105 |
| **Asking, and restarting it when a write waits and its pace is under the feed's rate** (`83e36bd`) | 247; 232; 261 | 391 |

The rows ran one after another, not alternately. Asking with no restart gave 325 in one shorter run. The first two seconds without UDP are left out, and have epochs up to 940 ms late, against 1,370.

[An earlier restart](feed-far.md#restarting-bbr-a-wrong-fix) kept a stale shortest round trip alive. This one is skipped while the round trip is twice the shortest or more. That guard was not tried on a line
that lengthens. [A later entry](feed-columns.md#the-restart-of-bbr-measured-alternately) tests its rule, and measures it alternately.

## What earns its place

Each mechanism was switched off in turn under the simulation's tests, and the last two with real processes.

| Without | What it cost | |
|---|---|---|
| Doubling the waits after a move | Nothing, once a wait ends in asking | Deleted |
| Excusing an upstream when the relay itself paused | Nothing, though the simulation pauses no relay. By reasoning, one needless request | Deleted (`5caf617`) |
| A quicker pace, or fewer spares, for a follower that is behind | A p99 up to 18 ms better or 10 worse on narrow lines | Both deleted (`5caf617`) |
| A pace that adapts | p99 157 against 69 on 100 Mbit/s with a short queue. A fixed pace was better under random loss | Kept |
| Spares that follow the loss | A median of 76 against 33 at 5% loss | Kept |
| The breaker; the stream after three repairs; padded probes; the widest spread | Each fails a test of a bad line. Without the breaker a narrow one takes 1.46 copies against 1.17 | Kept |
| Waits that start again with each piece | 1.30 copies against 1.17 on a narrow line | Kept |
| Probation after a late beat | 70 moves in 20 s against one, beside a machine 100 ms late | Kept |
| The presumed line; the lesser class's share; epochs in parts | Among rivals 58, 5 and 5 ms more | Kept |
| The owed class; the rest after linking | No delay in the simulation. Both answer faults seen on separate machines | Kept |
| History that yields | A wiped site's median of 190 to 540 against 43 to 62 on 12 MB/s, with the cores full. No difference with a short history | Kept |
| Using a call's connection again | History took 8 s against 5, in one run | Kept |

**The crate is about 6,050 lines, and the aim of 4,300 is missed.** The deletions took off about 25, and the two fixes added about 130.
