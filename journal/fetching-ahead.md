# Where a subscriber's microseconds go, and fetching ahead

**Problem.** A subscriber on sockets took 27 to 33 µs a second against a [limit of 15](relay-cost.md#the-limit), and one by TCP 52 to 55 where Valkey makes as many writes in 34.
This entry accounts for the difference, and removes a part. **The three ratios to Valkey are still missed.**

## The account

From 2,000 to 18,000 subscribers on sockets, with the changes below: one run of each on an idle 32-core EPYC, all held.

| Part | µs a subscriber-second |
|---|---|
| The kernel, for a bare loop that sends the bare results | 11.9 |
| The kernel in the relay's process, beyond that | 3.3 |
| The relay's own code | 7.4 |
| On its cores but outside its process: interrupts and waking | 2.0 |
| All, from 0.244 to 0.637 core | 24.6 |

So the relay's send is not much dearer than the bare loop's. A profile with call chains, on a busy machine, says what the 3.3 are. Of a live thread, `sendmmsg` took 42%, interrupts that fell on it 9%,
writes to the boards' connections 6%, and reading requests, reading history, `epoll_wait` and waking provers about 2% each.

| Suspect | Finding |
|---|---|
| Control messages | A port that is bound to one address sends none, but for trains |
| Wake-ups for room to write | No sample in `ep_poll_callback`, and none in `epoll_ctl` |
| The IP id | Not in the profile: datagrams are never fragmented |
| Route lookups | 5% of a live thread. The bare loop has them too, and only a socket for each subscriber would spare them |
| `io_uring` | Not built. By TCP it could spare the lookup of the file and the system call's entry, about 4% of a live thread |

With the send at 12 and interrupts at 2, the target of about 20 leaves 6 for everything else. Raw frames, at 5.6 and 2, leave 2.5 of their 10.

### TCP

The sending threads' kernel time is the same as Valkey's: 210 and 203 ms a second for 8,000 subscribers, on a busy machine. The difference is in acknowledgements. For the same 22,400 updates a second,
the relay's cores took 14,000 interrupts from other cores, Valkey's 6,400, and the bare loop's 5,500. In this virtual machine that time is larger than the relay's proving.

The guess was that the swarm causes it: TCP acknowledges when it is read, and the swarm checks a proof between two reads. So a trial swarm read a round's connections before it checked any.
Interrupts fell by a quarter on the busy machine and at 2,000 subscribers, and not at all at 18,000 on the idle one, in a run that refused three tenths of them. The CPU did not fall in any. It was dropped, and **why the relay's
acknowledgements share fewer interrupts is still unknown.** Its four senders, against Valkey's one, are the next suspect. [A later entry](browser-cost.md) traces the interrupts.

Polling the servers' side every 200 µs, as a card gathers interrupts, took Valkey from 0.27–0.32 to 0.18 core in one run. The relay's run beside it was overloaded and says nothing. So perhaps two fifths of the yardstick is this rig's
interrupts, and on a real card the ratios for datagrams could be worse.

## Fetching ahead

The relay's own code mostly waits for memory. One lane's leaving edge went from the page to its index, to its entry, to the record, and through that record's blobs, and each load waited for the one before.
[Earlier attempts](relay-cost.md#wrong-guesses) fetched only the first link of such chains. Now the same link of many chains is asked for at once, for 16 leases or for a page's 32 epochs.

A trial build of `examples/proofs serve` switched each change for two of the four machines, drawn anew in each epoch, and the time was fitted to those choices. The machine was busy. A switch that did nothing showed up to 1.3%.

| Change (a28138f) | Standard mix | `desks.toml` |
|---|---|---|
| Fetch the coming leases' steps, anchors and lowest siblings | −2.5% | −3.4% |
| Fetch the records that their leaving edges will open | −0.4% | −6.5% |
| And those on the way to a long list's first page | −2.1% | −2.3% |
| Fetch a whole record before parsing it, and skip the table of entries' ends | −2.1% | −3.5% |
| Fetch a chain's links, then their roots and ladders | −1.0% | −3.2% |
| Find a second's links before reading any | −1.5% | −1.1% |
| Keep a ladder's digests beside its link | −0.6% | −1.3% |
| Keep a leaf of rungs in its short form, once a proof has made that | 0.0% | −2.8% |

All are kept for `desks.toml`, though its two smallest gains are within the noise. No byte of a proof changed.

| All together, side by side | Before | After |
|---|---|---|
| The live threads' code, standard mix, µs a subscriber-second, busy machine | 9.4, 9.9, 10.3 | 9.0, 8.3, 9.0 |
| The same, `desks.toml` | 28.9, 34.4, 30.6 | 25.3, 25.3, 25.1 |
| A relay with raw frames and 18,000 subscribers, idle machine, cores | 0.850, 0.618 | 0.744, 0.574 |
| Its live threads | 0.412, 0.330 | 0.349, 0.302 |
| Those held | 16,078, 17,470 | 16,479, 17,698 |

There are two rounds of the relay and not three, and neither held everyone, so joins are in those figures. The exchange and the swarm had only six cores, which I take to be why: the same was so by TCP, and not on sockets with seven.
A trial with the switches inside a real relay, on the busy machine, could not tell those that it had from its noise of 1.4%.

### Rebuilding

An epoch visits each lane's open page, which was last touched an epoch or more ago. There the work on one lane hides the fetching of the next.

| Change | Gain, on a busy machine |
|---|---|
| Fetch the next lanes' open pages while gathering (a28138f) | −8% of an ordinary epoch on one core, switched at random over 1,200 epochs |
| And their tallies, when trades will be added to those | −2.5% |
| The same while a page is sealed (0a3ea0f) | 27.7 to 23.3 ms for that stage, with 1.2 million trades/s in 10,000 symbols on seven cores, switched over 46 pages |
| Unshare each block once when lanes change places, and not for each move | 4.5 to 2.5–3.4 ms on one thread, in separate runs |
| Prepare no steps without subscribers | Not measured apart. They take 5 ms a second |

In the two rounds above, a relay's rebuilding took 0.114 and 0.102 core before, and 0.102 and 0.094 after. The wide burst's p99 was not measured again.

## Not taken

| Option | Why not |
|---|---|
| Fat LTO with one codegen unit | Three pairs gave −12%, −11% and +7% for the live threads' code, and −11%, −5% and −23% for rebuilding. It is promising, but on 32 cores it and two usual builds did not end in 330 s, where those two take 104. It was not tried on a whole relay |
| One memo of tables for all live threads | Estimated at 0.01 core, for a lock that a large board would hold for milliseconds |
| Hashing two streams at once | Hashing is 15% of rebuilding and 3% of proving |

Filtered aggregates still take a third of the standard mix's proving. Their profile is flat: reading each of a page's segments from disk and building its ladder is about a third of it.
