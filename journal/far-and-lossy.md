# Far paths that lose packets

## The problem

At 2% loss, the p99 wait is about the median wait of an update that has lost a packet. A round trip of 150 ms leaves time for one more round trip, and a browser took two: its ping drew a pong, whose acknowledgement showed TCP the loss.
Parity on every train, or a tiny packet after every update, had cured that for 21% and 44% more processor time.

## A wrong guess

The first plan was to switch those on after a lease's first loss. But a subscriber with one update a second loses its first after 50, so a minute's run has over 1% late from first losses alone. And a path of 0.5% would pay for a quarter of its life.
So the cure for a single packet had to cost nothing until that packet is lost.

## The decision

1. **TCP's own timer waits 50 ms beyond the round trip, and not 200.** Linux 6.15 has an option for that. Only connections with a longer round trip get it, since a ping is as quick on the others.
2. **The relay sends no pong if that timer is about to fire.** TCP's probe repeats the last packet, which would be the pong. A young connection's timer is still slow, and it gets the pong.
3. **A tiny packet follows an update of several, if TCP has resent over 1% of the connection's packets.** The acknowledgement of the first packet restarts the timer, so the loss of the last still cost two round trips. It counts as the lease's packet and bytes, and a busy relay sends none.
4. **A subscriber asks for a train's lost end after 30 ms, if a train that long has come at once before.** It used to allow 110 ms for a slow link. No parity is needed then.

## What each part gains

These are simulated judged p99 waits in milliseconds, for 60 subscribers at 150 ms and 2% loss each way.

| | Browser, one packet | Browser, two | Datagram, one | Datagram, two |
|---|---|---|---|---|
| None of them | 334 | 334 | 179 | 260 |
| All | 196 | 163 | 179 | 173 |
| Without the timer | 334 | 168 | | |
| With the pong | 321 | 170 | | |
| Without the tiny packet | 196 | 340 | | |

Real processes had 1,200 subscribers for 40 s, on a shared machine. Each cell has the judged p99 at 20, 60, 100 and 150 ms, from one run.

| | Watchlists in browsers | Figures in browsers | Watchlists by datagram |
|---|---|---|---|
| With quotes, and none of these | 114, 204, 266, 371 | 118, 208, 275, 376 | 163, 207, 227, 248 |
| The timer alone, worse of two | 122, 279, 342, 428 | 151, 213, 341, 406 | |
| The timer alone at 16 ms, which beats the ping | 110, 214, 260, 330 | 117, 209, 177, 264 | |
| The timer, and no pong | 121, 261, 312, 380 | 147, 200, 220, 240 | |
| All | 122, 164, 181, 236 | 138, 200, 197, 244 | 108, 143, 164, 182 |
| All, while the machine's cores were full | 126, 172, 172, 216 | 136, 203, 200, 255 | 117, 140, 162, 196 |

The last two runs sent 3.3% and 3.5% more packets to subscribers than the first. In the last, one joiner by datagram found its relay only after 8 s, for no known reason.

## What was not built

Asking the standby at once also takes one round trip. But each false alarm would then cost a lease, and false alarms come when relays are busy.

## The risk

A queue that grows by over 50 ms at once makes TCP send needless copies. In the sweep's scene of downloads that share the relays' links, the p99 of mixed streams was 0.4 to 1.1 s with these rules, and 0.4 to 1.9 s without, on the same six seeds.
On narrower links, where subscribers by datagram starve either way, those on streams starved on three seeds of six with them and on none without. The simulator's TCP takes a timeout where Linux first probes, so it may overstate that. No real link was tried.
