# A network under the benchmark

On loopback nothing is far, lost or queued, and the sender's core runs the receiver's kernel. A cut was staged by hand with a firewall, and no figure said when it was over.

| Option | Verdict |
|---|---|
| Drop packets inside the simulated subscribers | Works for datagrams, but TCP's own backoff is what makes a stream slow to return |
| `netem` and `nft` on loopback | Not every kernel has `netem`, and both would change the machine's own network |
| A queue on the relay's interface | The sender sees a local drop or blocks, which a distant bottleneck never does |
| **Two namespaces, joined by a veth pair or by two TUN devices and a carrier** | Chosen. It needs no root where user namespaces are allowed. A cut on the pair points the neighbour entries at nobody, so no sender gets an error |

With `--wire`, a server is charged the wall time of its cores less their idle time. The kernel samples busy time at ticks of 4 ms, and work that starts every 100 ms beats with them.
Stolen time is not taken off: part of it falls while a core wakes, which is counted as idle already.

I first steered received packets to the subscribers' cores by RPS. That made the sender pay for an interrupt on another core at almost every packet, 11 µs a bare datagram against 4.9, so the pair is now polled by threads where that is allowed.

`recovery_ms` slides a second along tenths of a second. Whole seconds would have hidden the difference between 0.1 and 1 s, and single tenths hold too few results at a small size.

The first use, with the delivery layer of a221f76 and only 1,000 subscribers: after a cut of 5 s on a wire, 99% were not on time again within the 10 s that the run had left, and 105 were refused.
