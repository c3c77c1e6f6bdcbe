# Sending a board's step ahead

**Problem.** `heavy.toml` held 11,880 of 12,000. Its 120 boards of one side waited 4.7 s, although [each distinct proof was made only once](costly-shapes.md#a-board-with-a-side-filter).
Sums by side would shrink those proofs 137 times, but nothing that is hashed was to change.

## The floor

A page that a window's edge cuts is proven by one summary for each symbol and epoch, which is about 92 kB an epoch in this market. A step has about 48 such epochs, and the aligned boards all fall due at one instant.

| Limit, for 120 results of 5.6 MB on two relays | Time |
|---|---|
| Proving one, before any can be sent | 260 ms |
| Sending them at a relay's usual 200,000 packets a second | 1.2 s |
| Verifying them at 90 ms each, on all of 32 cores | 340 ms |

Each alone passes 250 ms. But only the step's last epoch is news when the result falls due. That is 5.5 MB for a relay's 60 boards, or 19 ms at its usual rate.

## Options

| Option | Verdict |
|---|---|
| Prove in parallel, share one buffer, and let the swarm verify equal boards once | The bytes alone take too long. Not built |
| Take one side of a cut page as the page's sum less the other | It leaves a third of the bytes, and works only for sums. Not built |
| Have the exchange sign tables by side beside the head, as it does the cut | Stored history would lack them, so first windows and their leaving edges would stay. Not built |
| Send each epoch as it comes, by every lane, with no change to the verifier | Each update repeats about 600 kB of lanes, and the leaving edge of up to 3.5 MB stays with the result. Not built |
| **Send cut pages by the market's lane as they come, whole pages by every lane, and the leaving edge early** | Kept. [The protocol](../crates/core/README.md#steps-that-are-sent-ahead) has the two rules that it adds |

Whether the early edge has been sent is not in the cursor. A relay of 0.3.0 would refuse such a cursor, and sending the edge again costs only a move's first step.

This is one step of one subscriber, from a trace.

| Update | Epochs | kB | ms to verify |
|---|---|---|---|
| The first, with the leaving edge | 1 | 2,901 | 32 |
| The rest of that page | 1 each | 97 | 2 |
| Two whole pages | 64 | 939 | 10 |
| The last 32 epochs but one | 1 each | 92 | 2 |
| **The one with the result** | 1 | 85 | 7 |

## The first result

I had taken the later results for the whole problem. With those sent ahead, a run still held no board, because all their first windows of 7.4 MB fell due at one instant and took up to 2.5 s.

| Option | Verdict |
|---|---|
| Send pieces of the first window before its end | A span that is to be held may not exist yet, so relays would disagree on what a subscriber holds. Not built |
| **Start one step earlier, and hide that result** | Kept. It changes no proof. A joiner pays for one more step, while it would otherwise be idle |

A heavy job's wait also counted as the wait of first windows, which slows the door for everybody. It no longer does. That change was not measured by itself.

## Results

These are single runs with one relay and everything on five cores of a busy machine. The second workload had not been tuned against. It has 150,000 trades a second in 1,200 symbols, datagrams, and steps of 1 and 5 s.

| | Before | Steps ahead | And a running start |
|---|---|---|---|
| `heavy.toml`: held | 2,970 of 3,000 | 1,980 of 2,000 | All 2,000 |
| Its boards' wait at p50, and the longest, in ms | 1,526; 3,872 | 66; 2,459 | 71; 169 |
| The second workload: held | 1,960 of 2,000 | | All 2,000 |
| Its boards of one side | 104; 458 | | 54; 210 |
| Its boards above a quantity | 66; 309 | | 45; 87 |

The second workload's first run had a slow disk for two seconds, so trust its medians only. Three other runs with steps ahead held nobody.
In one, another program had filled the machine's memory. In another the disk held heads up for 726 ms. In the third, with 3,000 subscribers, the five cores were full twice and heads took 171 ms at p99.

**The price is the subscriber's time.** The bytes stay about the same, but each epoch's update touches the window of every symbol that traded. In the second workload a board of one side took 65 ms to verify for each result, where it took 28. Other queries were 1.4 to 1.7 times slower in that run too.

A step of one epoch leaves no time to send its leaving edge early. So until its first window has left, such a board still gets a whole page with one result in 32.

With 4,000 subscribers, on five cores that other programs shared, the boards waited 254 ms at p99 and so were not held.

## What the relay then spends

These are one profile each on loopback, in cores. Other programs shared those cores, and the last two runs held nobody.

| | `heavy.toml`, 4,000 | `desks.toml`, 5,000 | `audience.toml`, 5,000 |
|---|---|---|---|
| Following the feed and rebuilding, in its own code | 0.40 | 0.42 | 0.49 |
| Live threads, in the kernel | 0.12 | 0.23 | 0.17 |
| Live threads, in its own code | 0.08 | 0.16 | 0.12 |

No function took over 7% of the threads that prove and send. The largest judges summaries, in `heavy.toml`, and is under 3% of the relay. So nothing there was changed.
