# WebTransport and deferred interrupts

**Problem.** At release 0.5.0 a relay core served 13,900 browsers, and 24,500 subscribers that use datagrams. [Most of the difference](browser-cost.md) is the kernel's work on TCP acknowledgements. Browsers also had TCP's long waits after a loss.
WebTransport gives a page datagrams, so the question was whether it would halve a browser's cost.

**Decision.** It was not built. On a QUIC library it costs more than a well-tuned WebSocket, and it would add a third transport to a delivery policy that is too large already.
The prototypes are in `prototypes/webtransport` of commit cc3361dc, whose README has the commands. They were measured beside commit 3406a7ba, and never inside a relay.

## What an update costs a bare server

Each server had one core of a shared virtual machine, and paid for all of that core's busy time. It gave 12,000 simulated subscribers 2.3 updates and 4,400 bytes a second each, across a veth pair with no segmentation offload, and round trips were 20 to 150 ms.
Each figure is the median of three alternated runs of four seconds. The last column is not measured: it is interpolated between the relay's two figures above.

| Server | How it receives | µs an update | Range | Projected browsers a relay core |
|---|---|---|---|---|
| WebSocket inside TLS | Interrupts | 24.0 | 23.7–26.5 | 13,900 |
| | Threaded NAPI | 19.9 | 18.0–20.1 | 15,500 |
| | The same, with interrupts deferred by 0.5 or 2 ms | 16.4 | 15.9–17.5 | 17,200 |
| | Busy polling every 2 ms | 15.6 | 15.6–16.9 | 17,600 |
| uWebSockets | Interrupts | 25.5 | 25.0–26.0 | |
| | Deferred | 16.7 | 15.5–18.7 | |
| quinn-proto 0.11 | Polling | 19.2 | 17.7–20.8 | 15,800 |
| quiche 0.30 | Polling | 22.4 | 21.6–22.9 | 14,500 |
| noq-proto 1.7 | Polling | 35 or more | The core was full | |
| A minimal QUIC | Interrupts | 12.2 | 10.0–14.3 | 19,800 |
| | Polling | 10.5 | 9.5–11.2 | 21,100 |
| The same, sending by AF_XDP | Polling | 8.3 | 7.4–8.3 | 23,100 |
| The same, AF_XDP both ways | Deferred | 7.5 | 6.6–8.0 | 23,800 |
| Plain UDP | Nothing to receive | 6.9 | 6.8–8.8 | 24,500 |
| Plain UDP by AF_XDP | Nothing to receive | 4.5 | 4.4–4.6 | 27,500 |

So even the best case gives 1.7 times, and twice would need more than plain UDP reaches through sockets. The minimal QUIC is 400 lines on rustls, with no retransmission, timers, path validation or limits, so a usable one would cost more.
A connection took 2.7 KB in it, against 25 in quinn, 31 in quiche and 66 in noq. A handshake took 180, 260, 350 and 370 µs, so 40,000 browsers that fail over need at least 7 s of a core.

**Deferred interrupts** (`gro_flush_timeout=500000` and `napi_defer_hard_irqs=2`) project to a quarter more browsers with no new code, and help uWebSockets as much. Two things temper that.
Interrupts are unusually dear in this virtual machine, and a real card that coalesces them has probably taken most of the gain. And four runs of the real relay with `--coalesce` and 10,000 browsers or more, on contested cores, had waits of seconds. No real card was tried. [A later measurement](what-is-left-of-a-subscriber.md) met those waits without deferring too, whenever many browsers joined, and found that deferring costs 13 to 16% more on one busy core.

## Waits

With 0.5% loss each way and a simplified repair, QUIC's datagrams wait about as long as plain ones, provided that the library's congestion window is fixed. These waits leave out the feed's delay.

| Server | Wait p99 in ms, three runs of 2,000 | On time again after a cut of 5 s, two runs of 1,000 |
|---|---|---|
| Plain UDP | 79–91 | In the first epoch |
| The minimal QUIC | 84–93 | In the first epoch |
| quinn, with a fixed window of 4 MB | 89–95 | In the first epoch |
| quinn, with CUBIC | 104–136 | Not within 9 s |
| quiche | 111–128 | After 1.7 to 1.8 s |
| noq | Not run | Not within 9 s |

Under the default windows, repairs seemed to queue behind a window that the cut had shrunk. A fixed window would leave congestion control to the relay's own measure of its link.

## Real browsers

Chromium 156 and Firefox 153 ESR ran headless on loopback with round trips of 40 ms, mostly once for each test. Each carried a real relay's datagrams to `tickproof watch`, which verified all 80 results. Whoever builds this should know:

- **Both acknowledge every update,** at one or ten a second. Chromium does not offer ACK_FREQUENCY, and in Firefox it saves nothing. That is why the transport alone cannot halve the cost.
- **Chromium keeps only one datagram of a burst** unless a read is pending, so raise `incomingHighWaterMark`.
- **Today's datagrams of 1,452 bytes do not fit.** Chromium takes 1,449 down and 1,211 up, and a packet of over 1,472 bytes ends its session. 1,400 would do, or 1,150 on a doubtful path.
- **Chromium closes a session** about 7 s into a cut if the page has sent anything, and whenever its address changes. Firefox lasts 30 s, and migrates in 0.4 s. Both resume within 0.15 s of a cut of 5 s.
- **Chromium throttles failed attempts:** 0.3 s after five, 1 s after seven, and 7 s after ten. So a search needs a standby session that is already open.
- **A handshake takes two round trips** with aws-lc-rs, and three with ring's key exchanges. Neither browser resumed a session.
- **A hidden page in Chromium** gets its datagrams on time, but its timers fire only once a second, so repairs cannot rest on them.

## How much of the published cost is light load

The real relay served `audience.toml` to browsers on one core, with no burst and 50,000 trades a second. Each size ran only once, since other programs spoilt the repeats.
2,000, 6,000 and 10,000 browsers took 0.20, 0.41 and 0.59 of the core, with a wait p99 of 42, 83 and 116 ms. 14,000 took 0.95 and were not held, but the swarm was full too.
So one more browser costs 45 to 53 µs a second, where the published average was 72. The feed explains about 11 of the difference, and light load on several threads the rest.

## What lost, and what was not tried

ACK_FREQUENCY, quiche and noq lost, and noq drew extra acknowledgements that were never explained. Busy polling was hardly better than deferring. A TCP in user space could at best equal the minimal QUIC, and would keep TCP's waits.

Safari, phones, networks that block UDP, publicly trusted certificates and several cores were not tried. Nor were s2n-quic, whose datagrams are unstable, and epoll's busy polling, which lasts only while there are events, of which acknowledgements raise none.

WebTransport on quinn-proto with a fixed window would be worth adding for its waits, with WebSocket as the fallback. A QUIC of the project's own is worth it only if 1.5 to 1.7 times pays for maintaining one.
