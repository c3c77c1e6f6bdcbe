# Trains of datagrams, a stream, or QUIC

**The problem.** The release sent an update of one packet by datagram and any longer one by TCP, so one query travelled over two transports and every subscriber
needed a connection. With one transport for all but the largest updates, which should it be?

All three ran on the modelled network. One subscriber in five takes an update each epoch, and the others one a second. *Far* has 40 ms round trips and 0.5% of loss each way.
*Mixed* has 5 to 250 ms, wireless jitter and bursts of loss. Packets count both ways. A wait starts at the epoch's end, and a relay has the epoch after 25 ms.

## Trains against TCP

`cargo run --release -p tickproof-sim --example trains`: the production code, 300 subscribers, one seed. Mixed waits leave out what a path takes more than a far one.

| Update | Packets: train, TCP | Far wait p99, ms: train, TCP | Far, % over 250 ms | Mixed wait p99 | Mixed, % late |
|---|---|---|---|---|---|
| 0.5 KB | 1.2, 2.4 | 45, 45 | 0.00, 0.14 | 87, 99 | 0.24, 0.26 |
| 2.6 KB | 2.2, 3.9 | 87, 85 | 0.01, 0.09 | 95, 119 | 0.19, 0.28 |
| 6.5 KB | 5.3, 9.0 | 118, 88 | 0.03, 0.12 | 153, 139 | 0.32, 0.49 |
| 13 KB | 9.9, 15.8 | 120, 91 | 0.08, 0.11 | 154, 208 | 0.34, 0.71 |
| 26 KB | 20.5, 30.3 | 134, 136 | 0.18, 0.16 | 707, 340 | 2.48, 1.68 |

Up to ten packets a train takes a half to two thirds of the packets, and is late less often: TCP needs 200 ms to resend a lone segment. TCP mends a hole in the middle 30 ms sooner,
since a train's receiver waits out jitter first. At twenty packets on long paths the stream wins. So a train aims at about 19 KB, and a query whose updates pass what a train holds moves to a stream.

## QUIC

A thin prototype on `quinn-proto` is at 93d5a6a (`--example quic`): one stream each for 1,000 subscribers, fixed bytes in place of proofs, quinn's defaults, and no failover. Three runs, far. The processor's
time is real, from a shared machine, and leaves out the kernel.

| Update | Packets | Wait p99, ms | Relay's µs an update | On time again after a 5 s cut |
|---|---|---|---|---|
| 0.6 KB | 2.0 | 46 | 6–9 | 4.4 s |
| 2 KB | 3.1 | 92 | 8–10 | 4.7 s |
| 6 KB | 8.1 | 93 | 17–27 | 5.7–5.8 s |
| 13 KB | 15.3 | 93–94 | 30–35 | 7.9–8.1 s |
| 27 KB | 30.5 | 150–154 | 56–70 | Not within 13 s |

- Its waits and packets are TCP's, and its encryption and bookkeeping come on top of the same system calls. Updates are public and verify themselves, so they need neither.
- A handshake is 6 packets and 0.7 to 1.1 ms of the relay's processor. When 40,000 fail over, that is over 30 s of one core, where a cookie is one keyed hash.
- After a cut each connection waits out its own doubled timer, though nothing limits the link. On the mixed network that took 6 s to over 13. Trains on an unlimited near network are on time again at once, and
  far at half of a link's capacity in 2.8 s, since the subscriber asks and the relay merges what was missed. A shorter timer or a reconnection would help QUIC, and was not tried.
- Each connection has its own congestion control, so a relay could not choose whom to serve first on a full link.

**The choice.** Trains, with a stream for browsers, paths without UDP and large updates.
