# TCP against datagrams

The design here has been replaced: see [trains-streams-and-quic](trains-streams-and-quic.md).

**The problem.** A relay that writes to TCP cannot cost less than a bare loop of TCP writes, and that loop cost 85% of what the whole relay did.

**What a send costs.** A throwaway C program, 6,000 loopback sockets read only after each round, median of 15 rounds on
a busy machine. Trust the ratios.

| Bytes | TCP write | `sendto` | `sendmmsg` | Unfragmentable | Split into datagrams | Split by the kernel (GSO) |
|---|---|---|---|---|---|---|
| 600 | 12.0 µs | 6.3 | 5.8 | 5.6 | | |
| 2,400 | 12.2 | | | | 10.9 | 8.4 |
| 8,400 | 13.2 | | | | 28.1 | 12.2 |

One datagram costs under half a write, and batching adds little. Splitting gains at most 30%, for a narrow range of sizes, and
needs reassembly and multiplies the chance of loss. So an update that fits one packet is a datagram, and all else is TCP.

**Repair without acknowledgements.** An acknowledgement for each datagram would cost the relay a receive, about what
was saved. Sequence numbers with a retransmission buffer would keep bytes for each subscriber, and still not cover a reader who stops for
30 s. Neither was built. The cursor already says what is missing: a subscriber that sees a gap, or whose result is 150 ms later than
usual, sends its cursor over TCP, and the relay proves the update again. A lost datagram thus costs 150 ms and a round trip.

**Result.** 2a9aebc, 18,000 subscribers, as in [relay-io.md](relay-io.md), with everyone held. The loser is still there as `--no-datagrams`.

| Transport | Cores, three runs | Against the bare loop's median | Wait p99, ms |
|---|---|---|---|
| TCP | 0.85, 0.93, 0.91 | 1.17× | 61, 63, 65 |
| Datagrams where they fit | 0.74, 0.76, 0.82 | 0.97× | 63, 62, 62 |

That is 17% and not half. About 85% of the sends were datagrams, but the rest carry most of the bytes, and on loopback both kinds paid alike
to wake the receiver. While a window's start predates joining, updates are larger (about 1,100 B for a VWAP, 1,500 B for a bar), so many
miss the limit. Loss was tested for exactness, up to total loss, and not timed at scale.

**How long a datagram may be.** At 1,400 bytes, 13% of the results went by TCP and took 30% of the sending: 14.5 µs each, on sockets
that had gone cold, against 5.4 for a datagram. These are thousandths of a core from profiles of the whole standard mix at 18,000. The machine was busy, so
the share outside the kernel, which none of these changes, shows the noise.

| Longest datagram | By TCP, a second | Sending | Outside the kernel |
|---|---|---|---|
| 1,400 B | 6,840 | 338 | 134 |
| 20,000 B, as a bound on the gain; before mimalloc, which takes 20 off the last column | 113 | 337 | 164 |
| **One packet of the connection, up to 8,900 B** | 1,120 | 294 | 134 |

The last row also gave each thread its own socket, which was not measured apart. The limit now follows the connection's own segment size, so a path
with jumbo frames gains and a tunnel with a small MTU is no longer guessed at. Loopback is such a path, so the manual gives the cost at an MTU of 1,500 too. There the gain
has to come from [smaller proofs](steps-and-epochs.md). Trains of datagrams split by the kernel were designed and again not built: by the first table they would save about 3% of the relay.

**What went wrong.**

- *Lateness looked like loss.* On a starved machine, a late relay sent the datagram and then read the subscriber's request for it, so it proved
  the update twice and left datagrams for a while: 50,000 resends in one run. It now uses TCP whenever the connection has an unread request.
  A later starved run had 3,900, though the swarm had changed too.
- *A late relay still falls back to the dearer route.* Once results are 150 ms late, everyone asks and gets TCP. In that later run datagrams fell from
  45,000 a second to under 5,000 until the end. This is why admission leaves 40% of each thread free.
- *Falling back to TCP after every loss* doubled the packets on a full link. See [full links](full-links.md).
- *Two tellings of the same epochs.* After a rewind, an old datagram can still arrive and leave the subscriber in the middle of the new, longer
  update. Rewinding only for cursors before the last datagram would then strand it, so the relay rewinds for any cursor up to all that it had sent.

**Proving the address.** A ticket sent by TCP and returned by UDP shows who knocked, but not that the source address is theirs. So the knock must
come from the connection's IP address, gets one answer shorter than itself, and that answer must come back by TCP. This also finds out, before any result
depends on it, whether datagrams arrive at all.
