# Spread against aligned refresh, and pacing

**The problem.** Before the code, 18,000 writes at once between virtual machines took a p99 of 510–725 ms, and the same writes in ten groups
8–20 ms ([the-job.md](the-job.md)). A mass join puts every `EVERY 1s` query on one phase, and `ALIGNED` does so on purpose.

**Spreading.** A random phase for everyone would make a lone joiner wait up to a second for nothing. So the relay advises, in its answer to a nonce, one more
epoch for each 100 who are joining in the same epoch. Joins that trickle in are spread by their own arrival.

**The experiment.** 18,000 subscribers of a one-symbol VWAP each second, by datagram, 20,000 trades/s, 8 s, on an otherwise idle machine. Loopback was shaped, in a
network namespace, to 1 Gbit/s for UDP with a queue of 1,000 packets. Everyone was held in every run.

| Refresh | Pacing | Commit | Wait p50, ms | Wait p99, ms | Relay cores | Packets dropped |
|---|---|---|---|---|---|---|
| Spread | 200,000/s | 15a72ca | 10, 10 | 35, 27 | 0.24, 0.23 | 0 |
| Aligned | None (`--pace 0`) | 15a72ca | 47, 45, 44 | 90, 89, 87 | 0.30, 0.31, 0.30 | 0 |
| Aligned | Over at most 25 ms | 647a8b6 | 48, 45, 47 | 98, 87, 88 | 0.30, 0.29, 0.31 | 0 |
| Aligned | 200,000/s, over at most an epoch | 15a72ca | 53, 52, 49 | 104, 104, 94 | 0.22, 0.21, 0.20 | 0 |

Spreading wins clearly: a third of the wait, for about the same CPU.

**What the experiment did not show.** It was meant to make an unpaced burst overflow the queue, and nothing was dropped. The likely reason is that a shaped loopback is drained
on the senders' own time, which slows them to its rate as no remote queue would. So pacing's effect on loss is unmeasured, and rests on the earlier measurement.
What it showed is that pacing costs 10 to 15 ms of p99 and saves 30% of the CPU, probably because the threads no longer fight over the queue. On the standard
mix, unshaped, it made no difference (p99 62–63 ms with, 59–64 without).

On a full link the pace now does cap throughput, on purpose: see [full links](full-links.md).

**A wrong first rule.** Pacing must not cap throughput, so the first rule never stretched an epoch's updates over more than 25 ms. For 18,000 aligned subscribers
that is 720,000 a second, and the table shows it to be no pacing at all, in the one case that pacing is for. The limit now applies to the *average* epoch, and a peak may take a whole one.

## Counting joiners across turns

`a_lone_joiner_starts_at_once_and_a_crowd_is_spread` failed once on a busy machine: 400 joiners were spread over 2 epochs, where it wants 3 or more. The relay counted only the joiners whose proofs it answered in one turn,
and one epoch's proofs can come in several. It now counts all since its newest epoch. The test is unchanged. **That cause is from reading:** the old code passed 144 further runs, so the cure is not shown either.
