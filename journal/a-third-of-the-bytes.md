# A third of the bytes, on real processes

**Problem.** [Quotes](quotes.md), [packed numbers](packed-numbers.md) and [lingering](linger.md) were each chosen by an account of bytes that has no network. The aims were a third of the bytes and two thirds of a relay's
processor time, and only real processes on a quiet machine can judge the second.

## The runs

Builds 3406a7ba and 54aaf8f5 ran alternately, three times each and each with its own benchmark, on an AMD EPYC virtual machine of 32 cores that ran nothing else. In each round of four minutes its processors waited 1.2 to 3.0 s for the host, in sum.
The flags were `--wire --server-cores 4 --relays 1 --exchange 1 --browsers`. Every result was checked, and none was wrong.

| `audience.toml`, 18,000 browsers | 3406a7ba | 54aaf8f5 | Aim |
|---|---|---|---|
| Held | All | All | All |
| Bytes a second for each | 4,445; 4,441; 4,444 | 1,518; 1,518; 1,518 | 1,700 |
| Packets a second to all of them | 78,000 | 42,000 | |
| Relay cores | 1.40; 1.43; 1.41 | 1.19; 1.27; 1.17 | 0.94: **missed** |
| The swarm's cores | 3.86; 3.74; 3.71 | 2.39; 2.60; 2.34 | No more |
| Wait p99 of lists, ms | 92; 95; 88 | 81; 84; 77 | |
| Wait p99 of alerts, ms | 94; 97; 89 | 157; 156; 152 | 250 |
| The head is signed, typical ms | 18; 18; 18 | 24; 25; 23 | |
| The relay's memory, MiB | 1,262; 1,282; 1,248 | 1,436; 1,413; 1,441 | |

| `weekday.toml`, 12,000 browsers | 3406a7ba | 54aaf8f5 | Aim |
|---|---|---|---|
| Held | All but the top tens' 60 | The same | All: **missed** |
| Bytes a second for each | 6,144; 6,153; 6,169 | 2,827; 2,823; 2,841 | 2,300: **missed** |
| Packets a second to all of them | 69,000 | 40,000 | |
| Relay cores | 1.82; 1.81; 1.81 | 1.75; 1.75; 1.83 | 1.21: **missed** |
| The swarm's cores | 3.24; 3.04; 3.05 | 2.48; 2.43; 2.49 | No more |
| Wait p99 of today's lists, ms | 193; 187; 186 | 185; 164; 154 | 120: **missed** |
| Wait p99 of alerts, ms | 158; 150; 154 | 185; 183; 184 | 120: **missed** |
| Wait p99 of top tens, ms | 376; 330; 300 | 271; 257; 266 | 250: **missed** |
| The head is signed, typical ms | 27; 27; 27 | 37; 37; 39 | |
| The relay's memory, MiB | 1,744; 1,730; 1,710 | 2,110; 2,142; 2,117 | |

Two of the old build's runs of `weekday.toml` named the swarm as a limit. The new build's groups took about 2,380 bytes a second for today's lists, 4,660 for rolling lists, 930 for a symbol's page, 4,200 for alerts,
850 for trades, 50,000 for a top ten and 7,200 for long lists.

## What follows

- **Bytes fell much further than processor time.** Nearly half of the packets are gone, and the relay's time fell by only 15% and 3%. It now also [derives the quotes](deriving-quotes.md), and in a wide market that seems to take what the sending saves.
  These runs do not separate the two.
- **The head is 5 to 10 ms later.** Quotes and the [witnesses' record](register.md) both lie between the two builds, and the second alone had cost about 3 ms.
- **Alerts wait an epoch longer,** since a result that changes nothing lingers. The figure counts those results too.
- **The largest parts of `weekday.toml`'s bytes** are now rolling lists, today's lists and alerts, with about 840, 710 and 590 of the 2,830.

## After tuning

Builds 3406a7ba and 1eaf1607 ran `weekday.toml` in the same way. The second has the cuts in [an epoch's fixed cost](fixed-cost.md), shared leaving edges, [remembered quotes](long-catch-ups.md) and the later rules for joining and lingering.

| `weekday.toml`, 12,000 browsers | 3406a7ba | 1eaf1607 | Aim |
|---|---|---|---|
| The processors waited for the host, s in sum | 0.6; 0.4; 69 | 13; 4.0; 16 | |
| Held | 11,940 each time | 11,940; 12,000; 11,940 | All: **missed** twice |
| Bytes a second for each | 6,126; 6,141; 6,146 | 2,971; 2,885; 2,946 | 2,300: **missed** |
| Relay cores | 1.88; 1.76; 2.04 | 1.82; 1.46; 1.83 | Two thirds: **missed** |
| The swarm's cores | 3.49; 2.94; 3.26 | 2.93; 2.34; 2.82 | No more |
| Wait p99 of today's lists, ms | 183; 176; 189 | 153; 132; 153 | 120: **missed** |
| Wait p99 of top tens, ms | 418; 326; 382 | 276; 199; 252 | 250 |
| The head is signed, typical ms | 28; 26; 29 | 28; 23; 28 | No later |
| The relay's memory, MiB | 1,780; 1,746; 1,745 | 2,591; 2,529; 2,575 | |

- **The head is no longer later than in 0.5.0,** and the relay takes 3 to 17% less time than in the run before it. The host was less quiet than above, so these runs cannot say more.
- **Bytes rose by up to 5% since 54aaf8f5,** nearly all of it the alerts', which took 4,500 to 5,000 a second where they had taken 4,200. They took most in the slower runs, so I think that fewer of their results lingered.
- **The relay takes 800 MiB more than 0.5.0's,** of which about 400 are remembered quotes.

Two of the old build's runs and one of the new build's named the swarm as a limit.
