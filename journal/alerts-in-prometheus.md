# Each alert in a real Prometheus

The rules had only `promtool`'s tests, apart from one short run of the probe's. Two runs, of 19 and 12 minutes, gave Prometheus the shipped files, with scrapes and evaluations every 15 s. Every fault was made with real processes on loopback.

| Alert | Fault | Seconds until it fired |
|---|---|---|
| `RelayLies`, `CompanyFailing` | Two of a company's three relays lie | 30 |
| `RelayCannotServe` | A disk of 3 MB fills | About 130 from the relay's start |
| `RelayDown` | A relay is killed | 90 |
| `ProbeSeesNoFeed` | The probe's only relay is killed | 105 |
| `ProbeDown` | A probe is killed | 150 |
| `RelayFeedStopped` | A relay's only upstream is killed | 195 |
| `RelayFailing` | Each of those relays, and one that serves in fits | 330 to 435 |
| `RelayUnverifiable` | A relay sends random bytes | 330 |
| `RelayUpdatesLate` | `--max-bytes` is too low for six boards | About 340 from the start |
| `RelayNotReady` | The relay with no upstream | 375 |
| `RelayNeedsAttention` | A certificate of 90 days has one left | About 630 from the start |
| `ProbeSeesNoGoodRelay` | The probe's only relay serves in fits | 735 |
| `RelayNearlyFull` | Every seat is taken | About 940 from the start |
| `RelayDiskFilling` | History grows on a disk of 600 MB. Its wait was cut from 2 hours to 5 minutes | About 350 from the start |

No alert fired for the sound relays of the first run, though `RelayDiskFilling` was pending for them, since other work was filling their disk. In the second it fired for a relay on that disk, and not for one with a large disk of its own.
