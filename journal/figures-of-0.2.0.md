# The figures of release 0.2.0

These figures stood in the manual until 0.4.0 replaced the rules of delivery and much of the relay's proving. Most have not been measured again, so they are kept here to compare later runs with.
[Performance](../docs/performance.md) has the current figures, and [Benchmarking](../docs/benchmarking.md) defines the terms.

They are from release builds with default settings, at 400,000 trades/s in 1,000 symbols, on AMD EPYC virtual machines: one of 32 cores unless stated.
Ranges are over three runs. *Far* means round trips of 40 ms, 0.5% loss each way, CUBIC and an MTU of 1,500.

## Relay cost

```sh
tickproof bench workloads/kestrel.toml --wire --server-cores 4 --relays 1 --exchange 1 --duration 13s --subscribers 18000 --against valkey
```

Valkey is handed the bare results, 680 bytes a second for each subscriber. The relay sends 1,700. The ratio is of the CPU added from 2,000 to 18,000 subscribers.

| Server | Cores at 18,000 | Over Valkey's | Target |
|---|---|---|---|
| Relay, `--raw` | 0.47–0.49 | 0.40–0.44 | 0.3: **missed** |
| Relay | 0.59–0.61 | 0.56–0.63 | 0.6: **missed** once |
| Relay, `--no-datagrams` | 1.04–1.07 | 1.18–1.30 | 0.9: **missed** |
| Valkey | 0.70–0.72 | | |

Everyone was held, with a wait p99 of 54 to 70 ms in the worst class. WebSocket inside TLS adds about 0.15 core to TCP.
With 100,000 on one relay, a core serves 40,900 on sockets, and served 56,200 with raw frames on an older build (one run each). The targets of 50,000 and 100,000 are **missed**.
On `desks.toml` it serves 14,500 to 15,300, against a target of 15,000, at a wait p99 of 92 to 106 ms.

On loopback, 18,000 subscribers take 0.62 to 0.70 core and 1.0 GiB. Version 0.1.0 takes 0.56 to 0.58 and 0.7 GiB, and sends three quarters more bytes.

At 1.2 million trades/s in 10,000 symbols, a relay beside a lone exchange node has an epoch's head 62 to 64 ms after its end at p99. The target of 60, for the rebuilt epoch, is **missed**.

## Proof sizes

Mean bytes a result, signature included, from `tickproof bench workloads/NAME.toml --subscribers 2000 --exchange 1 --seed 901`, and seeds 902 and 903.
Most runs were short of processors, so they include repairs. [The journal](short-forms.md#the-result) also has a worse one.

| Query | Target | `desks` | `desks-aged` | `desks-fractional`, one run |
|---|---|---|---|---|
| One symbol's price and VWAP | 190 | 172–174 | 169–171 | 182 |
| An alert that does not fire | 200 | 177–187 | 162–177 | 177 |
| Price, volume and VWAP of 5 to 50 symbols | 7,700 | 7,337–7,643 | 6,530–6,816 | 8,836 |
| OHLC of 5 to 20 | 5,300 | 4,630–5,044 | 4,124–4,432 | 5,359 |
| VWAP above a size | 3,000 | 2,676–2,894 | 2,072–2,215 | 6,563 |
| Its first result | 30,000 | 8,363–8,788 | 7,369–7,660 | 19,343 |
| A board of 4,000 symbols | 30,000 | 25,022–26,092 | 22,491–22,821 | 45,464 |
| The whole mix, a second | 4,900 | 4,310–4,379 | 3,989–4,067 | 5,462 |

In one run each, every symbol's OHLC took 35,276 (`wide-market`), a price-filtered hour's first result 7,933 (`window-hour`), and each of a thousand alerts 108 (`wide-alerts`).
The dearest shape is an aggregate of the whole market with bounds on both price and size. Over a minute of 100,000 trades/s it takes 2.3 MB at first, and then 190 to 330 KB a second.

## Exchange

From `cargo run --release -p tickproof-lab --example acks -- FLAGS`, with three nodes on four cores of a busy machine and no link-time optimisation.

| Flags | Result |
|---|---|
| None | An epoch is offered to relays 33–34 ms after its end; p99 61–83 |
| `--round-trip 20` | 92–103 ms; p99 119–177 |
| `--round-trip 40 --loss 0.5` | 236–248 ms; p99 483–821. Acknowledgements' p99 is 497–**920** |
| `--slow disk` or `processor`, with `--leader` | It hands over within 0.81 and 0.96 s (two runs each) |
| `--nodes 1 --relays 1 --symbols 10000 --listed 500000`, over 10,000 listed | Memory is 1.7–1.9× at both, and **2.7×** at a relay that was still catching up (four runs). Listing them at once makes acknowledgements 9–19 s late |

With a release build and eight cores or more:

| Flags | Result |
|---|---|
| `--slow link --leader --round-trip 0 --after 4 --seconds 12`, on three busy cores | Its line is cut to 6 MB/s each way. It hands over in 1.2–1.3 s, and acknowledgements from the cut on have a p99 of 0.70–0.93 s, against 0.33–0.45 if it dies |
| `--symbols 10000 --outage 900`; `86400` | On time 0.9 s after the restart; 47 s (one run each) |
| `--nodes 1 --relays 1 --symbols 10000 --listed 500000 --seconds 70 --after 40`, over 10,000 listed | CPU 1.2×, memory 1.7× and disk 1.4–1.5× (one run) |

These were measured on a quiet machine, before heads were [recorded ahead of signing](recording-heads.md):

| Flags | Result |
|---|---|
| None, on 13 cores | Offered after 18 ms; p99 33–76 |
| `--slow link`, for ten minutes | A slow follower does not raise the acknowledgements' p99 |

## Feed

From an epoch's end until one of 60 sites has rebuilt it, on separate machines, timed by `python/benchmarks/feed.py`. Nine relays of the operator's feed the sites, and send 1.14 to 1.15 copies for each.

| Case | p50, p99 in ms | Target |
|---|---|---|
| Far | 58–60, 82–83 | 80, 110 |
| Far, at 1.2 million trades/s | 97–102, 141–168 | p99 150: **missed** once |
| 120 ms, no loss | 103–107, 134–140 | p99 160 |
| 5% loss | 67, 92–94 | p99 420 |
| No UDP | 99–100, 197–204 | p99 420 |
| One site, while 59 others take all they may | 66–74, 92–110 | p99 within 10 of 81–100: **missed** twice |

When the machine that feeds a site dies or freezes, no epoch is more than 218 ms late. A wiped site has five minutes of history back in 86 s at best. It mostly **misses** the target of 90, and hardly gets on while rivals take all they may.

## Trouble

Each `workloads/fault-*.toml` has its command. Unless stated these are far, with a small market and 60 relays on one machine of eight cores.
[The journal](trouble-table.md#three-runs-at-8a74ac3) has every run, two of which failed the benchmark's checks.

| Case | Result |
|---|---|
| A relay falls silent | Its subscribers' longest wait p99 is 383–443 ms |
| Everyone is cut off for 5 s | On time 1.8–2.1 s later; by stream 1.5–2.1 |
| The link carries a third of the demand for 15 s | On time 8.3–10.3 s later. The target of 10 is **missed** once |
| The exchange halts for 3 s; for 20 s | On time 1.7–1.9 s later; 7.4–7.7 |
| One honest relay among liars | p99 6–13 s without service |
| One relay alive among frozen ones | p99 16–25 s; by stream 51 |
| Half of the relays bad | Longest wait p99 0.7–0.8 s. A joiner's first result p99 1.5–1.9 s |
| A relay returns empty | It has 44–72% of an even share in a minute |
| Twice a link's capacity within 2 s, on four relays | 57–61% of capacity is held by datagram, 47–59% by stream and 42–52% as browsers. The target of 65% is **missed** |
| The same, slowly | 95% of the admitted's results are on time, but a late second leaves nobody held: **missed** |

These were measured on 32 cores, before the present [rules for admission](delivery-margins.md):

| Case | Result |
|---|---|
| 30,000 near subscribers are cut off for 5 s | On time 1.2–3.4 s later. By stream 2.9 s, and twice not within the run. The targets of 1 and 2 s are **missed** |
| One of four near relays dies, with 160,000 subscribers filling the machine | p99 650–697 ms; when starved 5.4 s, with 35,000 refused. The target of 400 ms is **missed** |

## Clients

CPU in ms for a whole process, from `python/benchmarks/clients.py`: medians of three runs on a busy machine.

| Case | Rust | `watch --json` | Python | With pandas | Node |
|---|---|---|---|---|---|
| One result | 4 | 8 | 144 | 1,860 | 467 |
| 100,000 results of 1,000 queries | 374 | 490 | 1,309 | 8,800 | 2,362 |
| 20 tables of 5,000 bars | 86 | 175 | 555 | 2,357 | 1,007 |
| A first window of 159,000 trades | 42 | 179 | 277 | 2,011 | 644 |

## Sizing

| Resource | For the feed | For each 1,000 subscribers of the standard mix |
|---|---|---|
| Relay CPU | 0.2 core, and 0.7 in a wide burst | 0.03 core; 0.02 with `--raw`, and 0.05 by TCP |
| Relay memory | 800 MiB | 15 to 30 MiB, mostly cached history |
| Relay disk | About 17 GB for 75 minutes, and 35 GB for a day of summaries (extrapolated) | |
| Relay bandwidth | 11 Mbit/s in | 15 Mbit/s and 3,500 packets a second |
