# Whom a subscriber asks, and when

**The problem.** The released subscriber tried to tell a dead relay from a busy one or an election, with probes, pings and about 126 constants
([failover](failover.md), [mass-failover](mass-failover.md), [silent-relays](silent-relays.md), [pings](pings.md)). Each guess that slowed it was also a way for liars to slow it.
With 59 of 60 relays frozen, 14 of 24 subscribers had not found the last after 45 s.

**The choice.** Do not guess. At the deadline ask home, then every other relay in turn, and take the first update that verifies. A request is one datagram that a busy relay
may ignore, so the cost to a network in trouble is bounded by a budget: 4 packets a second, and under one after two rounds of the list.
[The manual](../docs/delivery.md) has the rules. These changes came later. Their figures are simulated, on a far network, unless they say otherwise.

| Found | Change | Gain |
|---|---|---|
| After an outage the budget was spent, so a subscriber heard home's updates for 4 s, could not ask for the gap, and moved | A repair that home's train prompts is free | A 30 s cut on small relays: from 29 s or never to 18–21 s. A 5 s cut on a link that counts packets: 3.7 to 2.6 s |
| The same for a train's holes | Tried, and dropped | None |
| On separate machines, one relay's "full" paused a joiner for 4 to 8 s: first results took 5.6 s at p99 | The next relay is asked at once, and patience starts at the fourth step with two refusals | The price is a sudden crowd's extra knocks: 60 small relays hold 50–63% of their processors' capacity after it |
| With a tenth of the relays lying, over 1% draw two bad ones | The third step follows after 160 ms, not 250 | Up to 90 ms at p99, by arithmetic |
| A late relay answered first, and the honest one was dismissed just before its answer | While home lags, a candidate is kept for the next result | With the above, all relays but one slipping: from 110–116 of 120 to at least 119 |
| A search could end at the relay that had left the list | The wish to leave outlives a move | |

## A queue on the subscribers' side

On separate machines, one that forwarded for 19,000 subscribers was 65% busy, saturated after a hiccup, and stayed so. A step of a search is five packets, so four a
second are six times the usual load. The sign is that *other* relays' cookies are slow too. The subscriber then takes one step in 8 s while nothing is stale, answers no cookie
that came too slowly to beat home, waits the real round trip for a repair, and asks for none while late trains come in sequence.

Late results, in %, 3, 8 and 12 s after a 2 s hiccup of a machine that a ninth of 1,800 subscribers share, with 60 relays:

| Its room, and its queue | Before | After |
|---|---|---|
| 3 times the demand, 200 ms | 0, 0, 0 | 0, 0, 0 |
| 3 times, 600 ms | 100, 100, 100 | 100, 1, 0 |
| 2 times, 200 ms | 98, 97, 86 | 98, 3, 0 |
| 1.5 times, 200 ms | 99, 99, 99 | 100, 99, 99 |

Counting losses as a sign too gained nothing, and kept a subscriber with 20% of loss waiting 320 ms where it had waited under 250.

The last row is a limit of the design. A relay can feign every sign, so none may slow a *stale* subscriber, whose four Wants and four cookies a second are alone over twice
its usual packets. That lasts until it has been round the list twice. [False alarms](false-alarms.md) replaced these rules, and needs less room.

## What the budgets cost

A subscriber that has searched for long asks under one relay a second. After all of three relays were down for 40 s it needs up to 9 s to find one that has returned, where the release needed 2.5.
A joiner that all relays refuse waited up to 8 s between them, so one free relay among 120 took it up to 18 minutes. Relays that lack only seats can afford to say so,
and a round of them now takes it under 3 minutes, or 5.5 by stream. Relays whose link or processor is full are still asked as slowly.
