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
