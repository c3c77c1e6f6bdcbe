# One history for each result

## The problem

After a restore that gave up three trades, a running subscriber verified a count of 4 and called it fresh. A new subscriber verified 1 for the same epoch, and the lost history had 3.
The verifier assumed that history never changes, so it added updates from the new history to a window from the old. Each half was signed.

A live update is a change from the totals that the subscriber holds, and fails across a fork. But a relay that no longer remembers that edge states its lanes in full, and nothing tied those to the window.

## Options

| Option | Outcome |
|---|---|
| A timeline in the key's serial, with the delegation's first epoch as the branch | Chosen for recoveries. No format changes, the root key signs the branch, and a live update costs one comparison |
| A proof of consistency between heads, as in a transparency log | Not built. It would catch every fork, but most live updates rest on a signed node and hold no head, and relays and proofs would need a new format |
| Prove the last result again at each resume, and compare | Not built. `WINDOW 1h EVERY 1h` would need two hours of trades, and relays keep 75 minutes. Equal last results also say nothing of earlier ones |
| Prove the window anew whenever an update builds on nothing held | Not built. Every late failover would become a join, and joins yield first under overload |
| Compare signed counts of trades with those seen | Built for a rollback that starts no timeline, and then replaced by [stints](stints.md). Commit 6939568d has it |

Counts work because a rolled-back exchange fills the lost epochs with nothing. The check is one inequality: trades counted before, plus trades shown since, may not exceed the signed total.
Both terms are lower bounds, so a relay that cuts its updates oddly can only weaken the check, and can never cause a false notice.

The check was not complete. It missed a rollback while new trades that the update did not show made up for the lost ones: in the first update of a long catch-up, beside a filter that skipped a span across the old edge,
or within one step of a query that followed totals.

## What counting cost

No byte is added to an update, and a live step counts nothing. These are alternate runs of `cargo run --release --example proofs -- workloads/desks.toml 100 5`, on a machine with a load average above 50.

| Verifying | Before | After |
|---|---|---|
| A subscriber's second, after its first result (µs) | 361, 377, 426 | 464, 389, 410 |
| The largest first window, a filtered `SELECT *` of 433 kB (ms) | 6.1, 7.3, 7.1 | 8.0, 9.3, 6.0 |

The ranges overlap, so instructions were counted instead: callgrind inside `Subscription::accept`, for 100 subscribers of the standard mix over 14 s, first windows and catch-ups included, with the market slowed to 20,000 trades a second.
They rose from 4,467 million to 4,492 million, or 0.55%. Valgrind hides the processor's SHA instructions, and without any hashing or signatures the rise is from 431 million to 455 million, or 5.8%.

While a newcomer's first window was counted too, that window took 6.9, 7.1 and 9.5 ms beside 4.8, 6.4 and 5.8, and was slower in each pair.
A newcomer has nothing to compare, so it now takes the signed total.

## What failed

- **Counting only for updates of the method `Trees`.** A relay also sends `Held` with every lane stated in full. The test with more new trades than lost ones was never told. A lane's own form now decides.
- **Asking for whole lanes after any failed `Held` update.** Five simulations of lying relays failed, because liars were no longer blamed by datagram: the repair asked for something else. The subscriber then asked only once it had blamed a relay.
  The price was one `rejected` event against an honest relay after a rollback. A recovery blames nobody.
- **Keeping the count across a change of clocks.** An update can prove results that a zone's timetable drops, and the count ran ahead of the last result delivered. An existing test stopped after four of seven results.
- **Taking a JavaScript cursor back by one result.** The mark lost its counts, so the resumed client was not told. The client now keeps each query's previous mark.

## An unknown branch

A subscriber that sleeps through a recovery and a change of key never meets the delegation of the branch. Sparing it when its held edge is proven again would rarely help, since a resumed query's first update ends long before the head.
So a relay repeats the last three delegations that started a timeline, from memory, and a query crosses them in turn. With only the last, a cursor that rested through two recoveries was told needlessly.
The first try passed the verifier's tests and failed on real processes, because a subscriber read only two delegations of a bundle.
If the relay has restarted or withholds one, the subscriber gets `rewritten` with no epoch. That errs towards telling. Relays could store them and pass them on, which is not built.

## Tests

`crates/core/tests/proofs/forks.rs` forks random markets under random queries, with restarts from a cursor and updates cut anywhere, and checks each result and the recording against the oracle of its own history. Seeds 0 to 199 pass.
