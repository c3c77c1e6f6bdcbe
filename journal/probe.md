# Judging every relay

## The problem

A subscriber leaves a bad relay within a second and tells nobody, so an operator could not see which company to drop. `status` tries each relay for only 3 s, and reports every relay as failing when the exchange halts.
A standing probe must not do that, or its alerts would be ignored.

## What a relay is measured against

| Option | Outcome |
|---|---|
| The probe's wall clock | Not built. A wrong clock or a slow exchange would make every relay late |
| Each client's `fresh` and `stale` | Not built. A halt makes all stale, and a relay that is always 1.7 s late stays fresh |
| The exchange's own feed port | Not built. It may be closed to the probe, and every probe would load the exchange |
| The first relay that delivers the same epoch | Chosen. Only a verified and recent result starts an epoch's clock, so no relay can start it early |

That rule alone leaves both edges of an outage. Relays stop at different moments, so an epoch is judged only once new ones have kept coming for 2 s after it.
They also return at different moments, because each client's retries have slowed down. So the probe replaces a client that has had no result for 5 s, and excuses a relay for two such attempts.
Only a relay that was on time is excused anew. Otherwise a feed that stalls every 10 s would hide a dead relay for ever.

The probe cannot tell a lossy line of its own from bad relays, so the alert rules do that. They believe a probe only while some relay serves it well, and blame a relay only if all such probes do.

Two kinds of rejection are not called lies. A captive portal's page is a malformed message, and an honest relay that is behind a change of key shows a retired one.
The alert on lies reads the age of the last false proof, since `increase` of a counter misses a lie that comes before the first scrape.

## Runs

One probe watched an honest relay and 19 [lying modes](../crates/liar/src/mode.rs) for 70 s, each by both transports. That is 679 epochs, of which the first 100 were excused.

| Relay | What the probe counted |
|---|---|
| Honest, `old-list` | 679 on time, and nothing else. So the probe does not notice a relay that withholds the list |
| `drop`, `forge`, `alter`, `replay`, `swap`, `skip`, `garbage` | 62 to 125 false proofs |
| `lag`, `late` | 579 late |
| `refuse` | 579 refused |
| `hold-nonces`, `feign-late`, `queue` | 579 silent |
| `stall`, `full`, `heads`, `fitful` | 285 to 425 late or silent |
| `slip` | 235 late by datagram. By TCP its delay never passed 0.5 s, and only the histogram showed its mean of 0.19 s |

With four honest relays, the exchange was then paused for 3 s and 20 s, the probe was paused for 8 s, and the network interface was taken down for 0.7 s, 3 s and 20 s. The probe counted six interruptions, and no epoch against any relay.
After the longest cut, the last subscription had 31 fewer epochs on time than the first, which would have counted against it without the excuse.

Prometheus 2.42, set up as in the guide, then watched a probe of seven listed addresses for seven minutes, over every transport and through a change of key.
It raised `RelayLies` for the liar, `RelayFailing` for that relay, a lagging one and a dead one, `CompanyFailing` for the company of the first two, and nothing else.

The metrics library turned out not to escape labels, so a quote in a listed URL could have forged another label. `LabelText` now escapes them for every server.
