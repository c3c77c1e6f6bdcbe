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

## When the line itself was the limit

With 12,000 far subscribers of `region.toml`, and with 60 relays on one machine, the report blamed the line for holding packets 100 ms. A profile of 5,000 subscribers of `audience.toml` showed where its threads' time went.
The carrier's own code took 3%. Half was the write, which runs the receiver's whole kernel path, and a seventh was going to sleep and waking.

- **Its priority did nothing.** The threads had a niceness of -20, but Linux shares a busy core between sessions first, and every relay and swarm process has a session of its own. So twenty line threads together weighed as much as one relay. They are now real-time.
- **Writing to a TUN device with several queues updates a table of flows,** which holds 4,096. Past that, by my recollection of the kernel's source, every packet takes one lock. The table took 5% of the line's time with two queues. Packets are now written to a second device with one queue, which keeps no table.
- **One thread now carries both directions, and sleeps once a millisecond,** where two slept twice for every 200 µs. A packet is released a tick early, so its mean delay is unchanged. A tick of 500 µs spent two fifths of the line's samples on waking.

Together, at 30,000 packets a second on five busy cores, the line took 0.431 and 0.428 core against 0.542 and 0.520, alternately. It was named as a limit in neither new run and in one old one. The changes were not timed one by one.

Not built: segmentation offload would carry a whole TCP write as one packet, but it changes how many acknowledgements a relay gets, and those are most of a browser's cost. Packet rings would save only the system calls' entry, about 3%.
