# A crowd's failover

**Problem.** By datagram, the loss of a region took 3.7 s where the target is 2 s, and the death of one relay in six at 60% took 3.2 s.
Figures are simulated unless they say otherwise. Each is the worst of two or three seeds, and a wait is the p99 of the longest waits. The relay's rules changed meanwhile, so compare only figures that stand together.

## The floor

A resume costs a relay 34 µs, and serving a subscriber costs 26 to 32 µs a second. So the survivors' spare time takes in a region within about 0.5 s, after the 0.4 s for which no leader signs, and one relay of six within 0.2 s.
A far subscriber needs its usual wait, a margin, a repair's round trip and the standby's, which makes about 0.25 s. One lost packet or bad standby adds 0.12 s, and that decides the p99.

## Where the time went

I counted every message by its kind, and a survivor's processor time in each 100 ms. Three causes showed.

1. A request costs a relay 12 µs, and an update 7.5. Every subscriber asked once its update was 30 ms later than usual, and each request delayed all behind it. So any slip of 30 ms fed itself.
2. A busy survivor's kernel dropped the standby's first Want, and the displaced then walked the list in silence.
3. Echoes of marks took 27% of the survivors' time while they caught up. That is far less at a relay with thousands of leases.

| Change | One of six | Region, and the share of the others that is late |
|---|---|---|
| None | 1.9 s | 3.2 s, 2.4% |
| The standby's Want passes the filter, and is no trial | 1.6 s | 2.5 s, 2.1% |
| And the relay admits every such Want | **A collapse** | 2.2 s, 4.8% |
| Not kept: and a relay answers each repair at once, to show that it lives | A collapse | 2.3 s, 5.8% |
| The margin grows with the place in home's queue | 0.43 s | 2.3 s, 5.2% |
| And no marks go while the relay is backed up | | 1.5 s, 0.6% |
| With [the relay's new rules](relay-under-load.md) | 0.40 s | 1.2 s, 0.3% |
| Not kept: the standby is a trial again | 0.44 s | 1.45 s, 1.1% |

With these changes, an undisturbed processor at 85% went from 46% late to 0.1%.

**Wrong guesses.** I first blamed the door alone, but opening it let the survivors' own subscribers stampede. I then expected a prompt sign of life to hold them, and it only cost the relay more.
Pinging the standby as soon as home said `Late` made 1.9% of the others late, against 0.6% for pinging just before a query turns stale.
A standby that answers may hold the search altogether (1.3 s, 0.5%), after one more step (1.7 s, 0.9%), or after two (1.85 s, 1.6%). I chose one, since a tenth of standbys may lie.

## A queue on the subscriber's own side

Real swarms that were short of processor time never recovered. A shared queue of 3 s with 60 listed relays did the same in simulation.
Skipping the catch-up after a slow cookie gained nothing. Giving each answer as long as home's updates take, and resting after a slow one, gave 28 s, and applying that to every wait with a smaller free debt gave 5 s.
Behind a queue of 600 ms at 85%, echoing no marks took a halt from 31 s to 6, and pinging the standby first took it to 3.
Slowing down for late timers is tested only for the connections that it saves. My one real comparison ran on a machine too busy to tell anything.

## On separate machines

With 200,000 subscribers and two lying relays of 18, the displaced waited 613 to 887 ms, and 557 to 621 ms with no liar. Three fifths of the slow ones had moved to a liar first.
That new home's deadline had inherited the failover's own lateness, through a rule that I had just added. It no longer does.

## Tests that had been eased

| Limit that is back | What it took |
|---|---|
| Reordered datagrams, 1.2 s | Keeping those that come early. Each straggler had moved the cursor from under the repair |
| 300 leases after a cut | Asking home first, and giving up early on a connection that is tried during the cut |
| Home adds 250 ms by ending a silence | Repairs of gaps left the budget, and no longer take turns with steps |
| Eight bad relays by stream, 2.5 s; the only good one, 3.5 s | Four free connections. The same free debt for datagrams filled a shared link during a halt, which then took 14 s to clear |
| All relays but one slip, from 25 s on | Not starting the list afresh at each move |

## Removing rules

I switched some 30 of the subscriber's rules off, in groups and singly. Six that no scene needed are gone, beside the repairs' turns and the 90 s before a new standby.
They were a joiner's patience for half a train, haste for a standby that is ahead, more tours from a slow home, a new home's early repair, successors by stream, and asking candidates to be halfway to the present.
Most of the others each broke a test or doubled a recovery. This work added about as many rules as it removed, so the aim of a third of the constants is not met.

## Result

Each figure is the worst of seeds 200 to 204, which were run once, after the last change. Bold figures miss their targets. A passing trouble's cell has the seconds to recover, the share that was late before, and the packets as a multiple of the steady rate. None of those rows refused anybody.

| Case | Datagram | Browser |
|---|---|---|
| feed 1 s late, Processor at 75% | 0.9; 0.0008; 1.2 | 0; 0.0015; 1.13 |
| halt of 3 s, Processor at 75% | 6.9; 0.0008; 1.08 | 2.1; 0.0015; 1.07 |
| cut of 5 s, Processor at 75% | 7.6; 0.0008; 2 | 6.7; 0.0015; 1.58 |
| feed 1 s late, Packets at 75% | 9; 0.0116; 2.64 | 7.9; 0.0038; 1.87 |
| halt of 3 s, Packets at 75% | 5.3; 0.0116; 2.63 | 7.9; 0.0038; 2.16 |
| cut of 5 s, Packets at 75% | 7.6; 0.0116; 2.53 | 7.5; 0.0038; 1.85 |
| feed 1 s late, Gateway(200) at 75% | 3.1; 0.0013; 1.76 | 0; 0.002; 1.18 |
| halt of 3 s, Gateway(200) at 75% | 7; 0.0013; 2.11 | 9.2; 0.002; 2.07 |
| cut of 5 s, Gateway(200) at 75% | 8.2; 0.0013; 2.48 | 9.7; 0.002; 1.81 |
| feed 1 s late, Gateway(600) at 75% | 1; 0.0013; 1.69 | 0; 0.002; 1.18 |
| halt of 3 s, Gateway(600) at 75% | 4.1; 0.0013; 1.84 | 10.6 (**over 10**); 0.002; 1.84 |
| cut of 5 s, Gateway(600) at 75% | 12.7 (**over 10**); 0.0013; 2.31 | 9.6; 0.002; 1.74 |
| feed 1 s late, Processor at 85% | 1.1; 0.002; 1.08 | 2; 0.0023; 1.1 |
| halt of 3 s, Processor at 85% | 8.9; 0.002; 1.04 | 3.1; 0.0023; 1.05 |
| cut of 5 s, Processor at 85% | 11.1; 0.002; 1.97 | 8.1; 0.0023; 1.43 |
| feed 1 s late, Packets at 85% | 16.4; 0.0243; 2.46 | 10.8; 0.031; 1.86 |
| halt of 3 s, Packets at 85% | 16.5; 0.0243; 2.58 (**over 2.5**) | 11.9; 0.031; 2.05 |
| cut of 5 s, Packets at 85% | 15.6; 0.0243; 2.41 | 12.1; 0.031; 1.74 |
| feed 1 s late, Gateway(200) at 85% | 6.2; 0.0025; 1.72 | 0; 0.0048; 1.22 |
| halt of 3 s, Gateway(200) at 85% | 8.1; 0.0025; 2.01 | 10.7; 0.0048; 1.91 |
| cut of 5 s, Gateway(200) at 85% | 11.1; 0.0025; 2.35 | 12.4; 0.0048; 1.65 |
| feed 1 s late, Gateway(600) at 85% | 3.1; 0.0025; 1.58 | 0; 0.0048; 1.22 |
| halt of 3 s, Gateway(600) at 85% | 7.4; 0.0025; 1.84 | 17.2; 0.0048; 1.78 |
| cut of 5 s, Gateway(600) at 85% | 13.4; 0.0025; 2.23 | 15.7; 0.0048; 1.58 |
| tipping.toml at 80% | seconds under 99% on time: 1; share late: 0.0126; most packets from each in a second: 0.756 | seconds under 99% on time: 1; share late: 0.0105; most packets from each in a second: 3.52 |
| one relay dies at 60% | longest wait p99: 0.41 | longest wait p99: 0.333 |
| one of six relays dies at 60% | longest wait p99: 0.374 | longest wait p99: 0.464 |
| a region is lost, which leaves 75% | longest wait p99: 1.27; share late of the others: 0.0038; refused: 0 | longest wait p99: 0.771; share late of the others: 0.0022; refused: 0 |
| two regions are lost, which leaves room for 64% | share of what fits that is not on time: -0.283; unserved and not told: 0 | share of what fits that is not on time: -0.122; unserved and not told: 17 (**over 0**) |
| bell.toml at 70% | refused: 0; first result p99: 9.65; share late afterwards: 0.0001 | refused: 0; first result p99: 9.16; share late afterwards: 0.0002 |
| heavy.toml | light wait p99: 0.05; refused: 0; costly with no result: 0; light wait p99 alone: 0.041; share of the processors used: 0.791 | light wait p99: 0.045; refused: 0; costly with no result: 0; light wait p99 alone: 0.039; share of the processors used: 0.423 |
| half of the relays are bad | longest wait p99: 3.21, by `Lie(FeignLate)` | longest wait p99: never (**over 6**), by `Lie(Lag)` |
| all relays but one are bad | seconds unserved p99: 138 (**over 130**), by `Lie(Refuse)` | seconds unserved p99: 99.8, by `Lie(Late)` |

The browsers' *never* is a result that was still owed a second after the judged time, when the run stops. With ten more seconds, `Lie(Lag)` took 2.1 s, and the worst of the six modes that I ran again took 4.7 s.
Several rows behind a full link are slower than [before](delivery-targets.md#after-the-new-rules), and two at 75% now miss. I did not separate the subscriber's part in that from the relay's.

The sweep lists 81 known misses on six seeds, where it listed 84 on three. 37 lines went and 34 are new, six of which miss on every seed.

On real processes, one of four far relays froze, in one run each of a development build. The displaced waited 304 ms at p99 among 6,000 by datagram, and 296 ms among 2,000 browsers.
