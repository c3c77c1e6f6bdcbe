# Telling every rollback

## The problem

If all members are rolled back and no relay shows it, the exchange signs some epochs twice with one key. Subscribers [compared counts of trades](timelines.md), which missed some such forks.
In a test with a long catch-up, a subscriber delivered results that were true in neither history before it was told.

## Options

| Option | Outcome |
|---|---|
| Walk the chain of heads back to one that is held | Not built. A head and its details take over 200 bytes, so an hour away costs over 7 MB |
| Prove the lanes at an update's start too | Not built. A liar can still follow totals across the fork in one live step, unless every live update has one more path. A resumed cursor's last edge may also lie before its window |
| A signed certificate for each start, which signatures bind without sending it | Not built. It adds no byte to an update, but every older subscriber would reject every signature after the first restart. Certificates would also need a way through the feed, the files and recordings |
| Serial numbers that the root key signs in advance, one for each start | Fails. A rolled-back disk takes the same next serial as the lost history did |
| A stamp that is paired with every signed root and node | Chosen |

The exchange cannot know of a rollback, but every rollback looks like a stop, and it can know of those. It begins a *stint* after each.
Paths may already have any shape, so an older subscriber reads the stint's stamp as one more sibling. The stamp is no hash, but holds its facts in the open, so a single restart costs no request.

A stop is judged by the age of the epoch that is being closed, and not by whether the start was cold. That also covers machines that are restored with their memory, which never start.
A stint needs no random number: the epoch at which it resumed tells it from every lost one, and also orders them, so that no relay can lead a subscriber back.

## What it costs

These are bytes for each result, from `cargo run --example proofs -- workloads/desks.toml 100 5` with and without a stint.

| Update | Without | With |
|---|---|---|
| The two smallest live ones | 160, 175 | 164, 178 |
| Other live ones by lanes | 916, 2,061, 6,551, 7,344 | 920, 2,065, 6,555, 7,349 |
| A live table | 25,643 | 25,676 |
| The smallest first window | 1,465 | 1,498 |
| A subscriber's second, over the whole mix | 4,390 | 4,413 |

A subscriber also hashes one more pair for each update. The machine was too busy to time that.
The four bytes refer to the stamp that the subscriber holds. They could be left out for a subscriber that said that it knows of stints, but relays would then prepare each live step in two forms.

## What failed

- **Forgetting the stint on crossing a timeline.** A cursor that slept through a rollback and a later recovery would not have been told.
- **Refusing every earlier stint.** One far stamp from a stolen key would have halted a query even after the key was rotated. A newer key now wins.
- **Taking any change of the cursor for a dropped window.** A request for stamps changes the cursor too, and a recording then replayed a new window that never was.
- **Looking for a later stamp only after a rejection.** A proof that was read against another history's lanes once seemed merely out of place, and the subscriber asked for it for ever.

The property tests found the last two.

## What the register left open

[The register](register.md) replaced the watch on the clocks, but it stops nothing if a witness goes back too. A rollback of memory by 1 to 5 s then began no stint, where 0.5.0 had begun one, so the watch is back.
Lowering the 5 s to 1 s instead would have needed no watch, but would have made a stint of every slow election and every short wait for witnesses.

A stint could also begin too late. A leader closes an epoch in its own log and dies, and its successor closes that epoch with other trades, in the same stint. A rollback then brings the first log back, and that epoch is signed again before the new stint.

| Option | Verdict |
|---|---|
| After a cold start, build every unsigned epoch anew in the new stint | It is done if every witness shows that it marked none. With a silent member and a silent witness, the same logs and registers also follow from faults within the model, after which that epoch was signed and must not change |
| Have subscribers name an earlier epoch, by a margin | It does not reach one whose last result is that epoch |
| **Begin a stint at every election** | Chosen. The lost history then has a stint from that epoch, and the earlier of two siblings is the branch. It also replaces the rule about a process's age |

I first took that for nearly free. But a step by quotes could not cross a stint, so at a leader's loss every subscriber would have needed a proof by the directory at once. Quotes now cross a plain stint.
A place that gives only an epoch gets `rewritten` if that lies within an election.

## Limits

- A majority of clocks that is set back with the disks begins no later stint.
- A place that names no stint is told whenever its last result lies within a stop, even a plain one. At first it took whichever stint it met, so a reader that resumed with `--after` was never told of a rollback. Printing the stint with every result would end the needless notice, at the price of a 24-byte value that each such reader must store.
- A rollback to before a change of key leaves subscribers stale until the key is changed again, since they have retired the earlier one.
- If two stints in a row were lost, the notice has no epoch, and also reaches a subscriber whose results all came before the branch. That is partly superseded by [fewer-false-rewrites](fewer-false-rewrites.md).
