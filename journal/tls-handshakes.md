# Browsers that were never served

**Problem.** The first run of 18,000 subscribers by WebSocket inside TLS held nobody. The relay took 3.2 of its 4 cores and sent 36 bytes a second
to each, where 1,750 were due. With 6,000 on one core, 234 got in, and nine tenths of the live thread's profile was P-384 arithmetic.

There were three causes.

- A turn read 16 connections and then sent 128 packets. That assumed a handshake of 100 µs.
- The TLS library lists P-384 first, so every native client offered it, and the benchmark's certificate used it too. The client chooses the
  group, so anyone could make a handshake dear.
- The listener saw no strain, since the machine knows nothing of a connection before its first request. It kept accepting, and handshakes were
  done for peers that had already given up. Those still waiting after 5 s were sent a farewell in plain text, which TLS reports as a corrupt message.

| Option | Verdict |
|---|---|
| Cheaper keys alone | Not enough: a company may well have an RSA or P-384 certificate |
| Handshakes on the threads that prove first windows | Not built. It moves each connection between threads twice, and helps no relay that is short of cores |
| **A queue of their own on the live thread** | Chosen |

Handshakes take all the time that updates leave, and a fifth of it while updates wait. One whose peer has hung up is skipped. Once one has waited
100 ms the listener stops accepting, so the kernel drops the rest before they cost anything. The relay declines P-384 for the key exchange, and issues
no tickets, since a subscriber that connects again mostly goes to another relay. Native clients offer X25519 first.

**Result.** All 18,000 are held, as were the 6,000 on one core. [relay-cost.md](relay-cost.md) has the cost. The benchmark's certificate became
P-256 in the same commit, so the queue's own gain was not measured apart from that of the keys.
