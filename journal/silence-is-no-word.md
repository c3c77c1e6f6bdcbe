# A subscriber goes by a standing for two seconds

This supersedes "What is weaker than it sounds" in [publishers-progress](publishers-progress.md).

## The problem

A relay sent a query with a long step a bare head only when the standing changed. Silence therefore meant "still keeping up", and a relay that withheld the head hid a lapse until the next proof of time, up to a minute later.
No message can fix that, since any message can be withheld. Only the subscriber's own timer can.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Turn the query stale | An hourly query would stay stale for an hour after one lost packet |
| A new event for "not known" | A liar could still hide a lapse from every program that listens only for `sources_behind` |
| A nonce each second | It takes two packets, a leaf at the exchange, and a longer proof |
| A hash chain whose next link the exchange releases while all is well | It saves about 120 bytes and the signature's check, but no packet, and needs a new format and a secret that outlasts elections |
| A timer of 1 s, so that even a liar's subscriber hears within 2 s of the last report | Every query of 1 s would need a second packet each second. By calculation that is up to 3.5% of `audience.toml`'s bytes, against a limit of 1% |
| **`sources_behind` with `proven` false after 2 s without a fresh signature, and a bare head each second from honest relays** | Chosen |

So an honest relay's subscriber hears within 2 s of the last report, and a liar's within 2 s of the lapse, which with the default lag is 3 s after the last report. A query with a short step turns stale at that same time, and gets no second event.

The relay keeps no state for this. It looks at a tenth of its leases in each tenth of a second, and skips those with a query whose step is at most a second. The rule that started the rounds again while a feed caught up is gone.
A head that is 200 ms overdue makes the subscriber send a nonce. That repairs a lost datagram before the timer runs out, and the existing search leaves a relay that answers none.

## What it costs

These are the bytes that one simulated subscriber received in 50 s, without packet headers. It sent no further packet.

| Query | Progress not signed | Signed |
|---|---|---|
| Every minute | 626 or 997 | 7,925 or 8,656 |
| Every second | 16,480 or 17,207 | 16,688 or 17,419 |
| An alert with `ON CHANGE` | 33,515 or 34,742 | 33,923 or 35,154 |

The two figures are of the two transports. A long step costs about 150 bytes, one packet and one signature's check each second. The other rows grow only by the standing in each signature, as before.
In `audience.toml`, 3% of subscribers have only steps of over a second. By calculation that adds 4.6 bytes a second to a mean of 4,334, or 0.11%, on top of the measured 0.5%.
