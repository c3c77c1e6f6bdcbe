# A smaller subscriber

**The problem.** Twenty-two files extended one struct and read each other's fields, thirteen of them in an import circle. One contact had 36 fields.

## The types

`Link` has the two ways to one relay, `Transports` what passes the subscriber's own network, and `Search` the steps, their pace and the budget. All three keep their fields private, and the search reads the rest only through a `Scene`.
No module imports one that imports it. Seventeen files still extend `Subscriber`, and call each other's methods. A contact has 19 fields.
The code grew by about 570 lines, which are accessors and imports. No packet changed: 142 simulated crowds had the same figures before and after.

## Rules that were tried

Most figures are the worse of two seeds, so they show only large differences. Packets are those of each subscriber in the busiest second.

| Change | Gain | Cost | Verdict |
|---|---|---|---|
| Home's word that its feed is late explains stale results for three steps | Seeds that leave somebody at a lagging relay: 15 of 40, and then 1 | 10% more packets when all relays lag, by stream | Kept |
| Judge a slow answer by home's latest lateness | 13 of 40 | | Lost to the above |
| The same, less the round trip, and not if the standby is ahead | 4 of 40 | Three rules | Lost |
| Steps 0.7 s apart while home lags, and 1 s by stream | Takes that 10% back, and 10.4 packets become 9.7 by datagram | Perhaps that the one honest relay is found too late on 11 seeds of 60, where it was on none of 20 | Kept |
| Always ask a silent standby again by datagram | | A packet more in every cut | Lost |
| Ask it again once another relay has answered | In the one traced failover that turned stale, it would have been asked 0.5 s before the relay that served | None seen | Kept, but the case is too rare to measure |
| The standby is asked before a query turns stale, even if one late result suggests a queue | A stale subscriber after a lost relay, on one seed of 20 by stream | None seen | Kept |
| A standby that says to wait holds the search only until a query would turn stale | None shown. The rest of 0.6 s after that word still ends too late, and should be shortened next | None seen | Kept |
| A full relay refuses resumers after 20 s, not 10 | Refusals on a narrowed link: 2 seeds of 4, and then none of 2 | A displaced subscriber hears of a full network later | Kept |
| Connections 490 ms apart from the third step | 21.1 packets in a cut become under 21 | Eight silent relays take 3.1 s to pass, and a test allows 2.5 | Lost |
| Rest 0.6 s after a refusal | 23 packets become 15, and about four listed misses end | A failover past refusing relays takes 3.2 s, not 1.4 | Lost |
| No Bye to a relay on trial | 28 packets become 24 among late liars | Its lease holds a seat for 10 s, which a test forbids | Lost |
| Drop home's hold after a long halt | A rule less | 14 packets become 17, and 8.6 s to recover become 9.8 | The hold stays |

An earlier study had found that last rule worth nothing, but it had played no long halt.

## What was not reached

The constants were not halved, and no mechanism was removed. The list of misses is not under 30.
Over half of its lines are the bound on packets, and many of those are searches among 59 bad relays. A step by datagram takes five or six packets, so 11 a second allows two steps, and that would slow the failovers that really happen.
