# Datagrams as raw frames

**Problem.** More than half of a live thread's time on sockets is the kernel: a route, a firewall and a queue for each datagram.

## Packet socket or AF_XDP

Both are in bbd36e5, where `TICKPROOF_PACKET_SOCKET=1` picks the first. 0f44473 removed it. These are the sending thread's microseconds for 600 bytes to one of 15,000
addresses, in bursts of 100, from that commit's `examples/send` on an idle 32-core EPYC.

| Way | Three runs |
|---|---|
| UDP socket | 4.01, 4.12, 4.38 |
| Packet socket | 1.96, 2.10, 2.22 |
| AF_XDP | 1.40, 1.79, 1.26 |

The example runs in a network namespace, on a veth pair whose far end is polled by a thread on another core, as `bench --wire` arranges it:
`send 10.200.0.1:9 10.201.0.1:9 [--raw near]`, with 10.201.0.0/16 routed to the far end and local there.

AF_XDP was the cheapest in each run, at about a third of a socket.

AF_XDP runs in copy mode, so it needs no XDP program and nothing of the driver. It is built on `rustix`, which has the socket options and
ring layouts, with the `netlink-packet` crates for routes. The ring itself is about 100 lines of our own. So are the headers, which a test compares with those of `etherparse`.

## Where a frame goes

| Option | Verdict |
|---|---|
| Answer to the link-layer address that the request came from | Not built. It needs raw reception too, and is wrong under asymmetric routes |
| Copy the routing table | Not built. Rules, several tables and several next hops would have to be evaluated as the kernel does |
| **Ask the kernel for each peer's route, and forget all at any change** | Chosen. Until the answer is in, and for whatever is not a plain route through the interface, the socket sends |

The kernel checks on a neighbour only while it sends to it, so it is left one datagram for each every 5 s. Trains of more than three datagrams also take the
socket, where they stay in one piece. Reading the table of peers ahead gained nothing, so IPv4 got a smaller one of its own ([relay-cost.md](relay-cost.md)).
The table has since given way to [a note in each lease](cohorts.md#routes-for-raw-frames).

## Gain

At 18,000 subscribers a relay takes 0.52 to 0.58 core with raw frames, and 0.66 to 0.71 on sockets. Proving is the same either way, so the relay gains a fifth and not two thirds.

It is off by default because the frames pass by the firewall and traffic control, and need a capability.

## What is tested, and what is not

Tests change a neighbour's address, a route, a rule and the interface under a running port, in IPv4 and IPv6. A real relay runs with only the capability that
the systemd unit names, and no thread keeps it. The unit itself has not been run under systemd.

Nothing was tried on a real card: not its queues shared with other traffic, bonds, VLANs, a cloud's filter on source addresses, nor the zero-copy mode, which would
save the kernel's buffer and copy for each frame.
