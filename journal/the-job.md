# The job, the target, and what was known before the code

**The job.** Keep each subscriber's own sliding-window queries answered through untrusted relays, with every
result verified by the subscriber, from joining through failover.

**The number.** Subscribers held per relay core. One is held while its class has a p99 wait (end of the epoch to
the verified result) of at most 250 ms and none of its results is wrong, skipped or repeated. Beside it stand bytes
and client CPU for each result, the time to a first result, and the longest wait in a failover.

**The target.** 400,000 trades/s with bursts to 1.2 million, 1,000 to 10,000 symbols, 60 relay sites, 2 million
subscribers, 40,000 failing over at once, and verified delivery that costs a relay less than NATS or Valkey without proofs.

## Measured before the code

Throwaway programs on one core of a shared AMD EPYC with SHA instructions. None of this is tickproof.

| What | Figure |
|---|---|
| Server CPU for a 600 B delivery, 16,000 loopback sockets: bare `write`, Valkey 9.1, NATS 2.9.10 | 7.2–7.6, 9.2–9.4, 15.3–15.6 µs |
| The same for 12 KB | 8.2, 15.0, 30.6 µs |
| 600 B later the same day | 10.6–13.7, 15.1–17.3, 18.9–25.3 µs |
| 600 B to 9,000 sockets: TCP `write`, TCP by io_uring, UDP `send_to` | 7.3, 7.1, 4.7 µs |
| Between virtual machines, 18,000 writes at once each second | p99 510–725 ms; 133,000 retransmissions in about 25 s |
| The same from ten senders 100 ms apart | p99 8–20 ms in 19 groups of 20, and 212 ms in one; 139 retransmissions in about 15 s |
| Ed25519 sign, strict verify | 13, 32 µs |
| SHA-256, BLAKE3 of 192 B | 138, 271 ns |
| Sorting and hashing 40,000 trades into a price index, 16 and 1 to a leaf | 3.8, 10 ms |
| `nmt-rs` 0.2.5 over 40,000 sorted leaves: provable tree, root alone | 35, 9.3 ms |

So cryptography is cheap, and packets, bursts and bytes are the cost. The third row shows that only ratios within
one run can be trusted.

## The starting choices

- One signed head for each 100 ms epoch, empty ones too.
- The exchange is a Raft group that signs only what is committed and acknowledges only what is signed.
- A segment for each symbol and epoch, a tree over time for each symbol, and a tree over symbols. Every node has a summary,
  so one recursive check serves all queries, and running totals make sums a subtraction.
- A relay holds only public material and no memory of a subscriber. An update costs what entered and left.
- Freshness comes from the subscriber's nonce in a signed head, and not from its wall clock.

| Rejected before the code | Why |
|---|---|
| Acknowledge on commit, sign afterwards | An election of 290–520 ms, or a lost quorum, then breaks the 500 ms promise |
| Refresh everyone on the second | Easier to share proofs for, but the burst measurement above overturned it |
| Any exchange node signs its time for a nonce batch | A relay would pick the node with the slowest clock |
| Accumulators and succinct proofs | Proof of SQL's own sample takes 467 ms to prove on a GPU, and this job needs millions of results a second |

The ideas come from Li, Yi, Hadjieleftheriou and Kollios, *Proof-Infused Streams* (VLDB 2007); Papadopoulos, Yang and
Papadias, *CADS* (VLDB 2007); and Li, Hadjieleftheriou, Kollios and Reyzin, *Authenticated Index Structures for
Aggregation Queries* (2010), of which only the abstracts were at hand; and from Sunlight, Celestia's namespaced Merkle
tree, Roughtime and TUF.
