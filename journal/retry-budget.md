# One budget for a subscriber's retries

## The problem

In 0.3.0 a stale subscriber searched at four packets a second. A late feed makes everybody stale at once, so relays that were 80% busy stayed late for over 20 s, and at 85% for good.
Four buckets, and rules for false alarms, full links and silences, each softened one case. [The marks](delivery-targets.md) show what was left. [The manual](../docs/delivery.md) has the rules that replaced them.
Figures here are simulated unless they say otherwise. Times are seconds until 99% of results are on time again, and *never* is over 40.

## The shape of the budget

A browser's connection takes about 17 packets, and being served takes 8 a second. At 85% use, one connection for each subscriber therefore eats 12 s of the spare capacity.
Two targets pull the other way: ten bad relays must be passed in 6 s, and 60 in 130 s. So a search must start quickly, and end up cheaper than service.

I chose a debt whose pause grows smoothly, and did not build a token bucket beside it. A bucket spends its whole burst at full pace, and needs a second rule for that pace.
The long-run costs come from the 130 s: two rounds by datagram, since 2% of subscribers lose a packet to the one honest relay, and one round by connection.
With the relays of 0.3.0, the first version already met every datagram row at 75% and 85% on two seeds. Nearly all the remaining work was for browsers.

## What each rule gains

Each line switches one rule off, with all the others and the new relays in place. The load is 85%, and each cell is the worse of seeds 0 and 1, by datagram / as browsers.

| Without | Halt, processor | Feed late, Gateway(600) | Halt, Gateway(600) | Cut, Gateway(600) |
|---|---|---|---|---|
| Nothing | 9.4 / 4.4 | 5.1 / 0 | 5.3 / 11.2 | 5.1 / 17.1 |
| The budget (pauses of at most 250 ms) | **never** / 5.6 | 5.7 / 0 | **never** / 12 | **never / never** |
| Home's hold | 9.9 / 5.9 | 5.1 / 0 | 5.5 / 13.8 | **never** / 23.5 |
| One catch-up and one patient connection at a time | 10.8 / 6.4 | 5.5 / 0 | 5.5 / **never** | 5.2 / **never** |
| Deadlines that learn | 9.5 / 3.3 | 8.5 / 0 | 6.5 / **never** | 5.3 / **never** |
| Heeding `Late` | 10.9 / 3.7 | 15.6 / 8.3 | 4.1 / 7.3 | 5.1 / 17.1 |
| Repairs taking turns with steps | 10.5 / 4.4 | 6.1 / 0 | 5.7 / 11.2 | 6.4 / 17.1 |

`Late` costs time in a halt of 3 s, because the crowd then starts to search just as the feed returns. Turns gain little here. They exist so that a lying home cannot draw the whole budget.

## Browsers

**The model of TCP was wrong, and so was my first fix.** Behind a queue, half of all segments were repeats, long after the last connection had opened. The model never learnt a round trip that had outgrown its timeout.
I made every flow keep its doubled timeout, as RFC 6298 says, and only then tried a real kernel through a delay line. Of 15 segments a second apart it repeated 2 with TCP timestamps, and all 15 without.
A quarter of simulated subscribers now lack timestamps. That share is a guess. The change helps any rules, so I ran those of 0.3.0 on the kindest model: browsers still never recovered in 10 of the 24 rows, against 14 before.

These steps followed, behind Gateway(600) at 85%, for the worse of two seeds.

| Change, each on top of the last that was kept | Feed late | Halt | Cut |
|---|---|---|---|
| The rules above, with a standby and the new relays | never | never | never |
| Connections wait while home is known to be late, and new standbys are spread over 90 s | 1.7 | 26.7 | never |
| Connections are at least one opening apart | | 26.3 | 34.6 |
| A queue prompts no nonce for 8 s | | 25.8 | 27.4 |
| Not kept: 450 ms between connections | | 28.7 | 27.6 |
| Not kept: the standby waits too | | 26.7 | 28 |
| Not kept, as a floor: no search at all while home is known to be late | | 18.6 | 16.8 |
| A stream whose results are past the cap echoes no marks | 0 | 10 | 12.8 |

The last gain is partly the simulator's. A relay marks about 128 packets a second, which is a quarter of the traffic of 80 leases, and nothing among 30,000. A large relay gets only the signal of loss from it.
One trial looked perfect and was a mistake: it also put off the joiners' first standbys, so the crowd met the trouble without any.

**Far browsers sent 32 packets a second.** A browser's first nonce waits for three handshakes, so 200 ms away its bound was 700 ms too high. Every result looked late, and each connection of the search carried an equally slow nonce.
In simulation, 350 such browsers opened 6,239 connections to their only relay. Deadlines that learn brought that to 681, and asking home again at once to under 400.
On real processes each now sends 11.7 packets a second, of which 10 are acknowledgements.

## Liars aimed at the new rules

| Mode | What it did | The rule now |
|---|---|---|
| `fitful` sends everything every 1.2 s | The deadline learnt to wait, and the newest epoch was always on time. It was **never left** | A home is slow while its peak lateness is past the cap. A late feed is no excuse twice in 20 s |
| `queue` gives places that never come | It held a joiner for 4 s. By reading, each false call also drew a nonce, and 16 would crowd out an honest relay's | 2 s, and one call is believed |
| `feign-late` | Nothing new | |

Two holds remain, because they look exactly like real trouble. Relays that all serve 0.5 to 1.4 s late are tried one in 8 s, and relays that all claim to be full take two minutes a round.

## Smaller trials

- Charging every repair of a gap to the budget made 20% loss cost 0.4 to 1.2 s. A gap that can still be mended on time is free again.
- Letting a result pay off only 0.4 s of debt made subscribers stale at 40% loss. The old cap of four packets a second stayed in its place, so there are two limits and not one.
- Raising the deadline to 1.4 s after each catch-up made a second failure slow to notice. It now rises only to the cap.
- Closing every connection after twice home's opening time passed the one honest relay whenever a packet was lost, and took over 200 s. After 16 steps each gets 1.5 s more.

## On real processes

With these subscribers and the relays' old policy, `tipping.toml` at 23,000 had 1 late second where it had had 29, and at most 19,600 packets a second reached the relays where 90,000 had. Each was one run on a quiet machine.

I also cut 2,000 far browsers off for 5 s, alternating the builds on six cores of an overloaded machine. Release 0.3.0 recovered in 0.7, 8.8 and 1.1 s, and a development build of the new rules in 2.1, 1.9 and 1.6 s.
So a network with room now takes about a second longer. The second old run left 4 subscribers unserved, and the first new run 330. The benchmark named the machine as a limit in each new run, and three of six more new runs left 114 to 664 joiners without a first result in time, with the relays using about one core of six in the run that I looked into.
My guess is that relays took the starved line for a full link and kept joiners queued. I did not confirm that.

## What was not reached

The aim was a third of the layer's 118 constants. The subscriber's own went from about 40 to 37, and with placement and the relay's queue the layer now has 130.
Three files of special cases went, but `pace.rs` has several of its own. [The table](delivery-targets.md#after-the-new-rules) says which targets are still missed.
