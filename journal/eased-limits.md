# The limits that were eased before 0.2.0

A model that had made none of these changes read each, and put the old limit back where it could. [An earlier review](restored-tests.md) covers the subscribers' own tests. Simulated figures are for seed 0.

## Restored

| Test | Eased to | With the old limit |
|---|---|---|
| At most 10% turn stale in a failover on a mixed network | 30% | Two runs by stream miss it, with 13% and 25%. They are listed with ceilings |
| One honest relay in 60 is found in 20 s at p95 and 30 s at p99 | 45 s on a mixed network | It passes there |
| In searches, p99 for each trick, over 240 subscribers | p95 for each and p99 pooled, over 120 | Three runs miss. One had hidden joiners with no result after 8 s: they draw eight silent relays, turn patient, and are in by 19 s. The test now also requires that every joiner gets in |
| A rush holds 65% of capacity over all 14 s | Over the last 5 s | It passes |
| A relay freezes at the burst's peak | In a calm market only | It is `workloads/fault-freeze-burst.toml` again |
| A failed backup fails the audit; restores meet late relays | Neither | [The audit](../docs/audit.md) has both |

## The old test was wrong

| Change | Why |
|---|---|
| A baseline over 22 s, not 5 | It is compared with a p99 over 22 s, and the limit of 30 ms above it stayed |
| Admission is off in the test of one damaged datagram each | A probe would be a second datagram to damage. The test asserts that each got exactly one |
| 35 of 40 end on the honest relay | A race may meet the liar in a spell of honesty. Every result is still checked |
| A cut may open 220 leases for 200 subscribers, not 20 | Only a pause in the search met 20, and the design forbids that pause |
| The retired key's fault counts as a hit without a refusal | A relay that lacks an epoch is now silent. Any result from it still fails the audit |
| A subscriber that is catching up when everyone is cut off is judged from the cut's end | Nobody can catch up during it |
| Recovery on stalling machines takes off a twin's late results | The stalls alone exceed the limit. The twin has a limit of its own |

## Tests that the fixes of 0.3.0 changed

The same reader wrote none of these either.

| Change | Verdict |
|---|---|
| A mass of symbols; the two collapses | Stricter |
| A test's third member may lead after 15 s | As strict. The test had assumed that one of the other two could |
| The audit's old disks leave out `raft/birth`, and a forked exchange gets its own folders back | As strict. With that file a node knows a copy, and the fault would miss. Each fault of damage now hits that file and the other small ones, which [found a bug](bugs/damaged-issue-time-shuns-relay.md) |
| A proven liar admits one more lease | Right, since a lie by datagram is now checked on a stream |
| Feigned losses beside two others need not leave the load low | It now checks what users see: they are on time, and joiners get in. The relay still reports a high load |
| Among rivals, the median file took at most two turns, where the mean had to | Restored by another model, over three slow files. I read that: it is as strict |
| One user takes all: recovery in 5 s | Restored. The run that missed it now meets it, and is off the list |
| The ceiling for one honest relay among late ones went from 31 to 31.5 s | With 31 it failed, at 31.2. Since [a later fix](bugs/held-nonces-keep-subscribers-stale.md) it meets the limit of 30, and is off the list. That is mostly chance: the figure belongs to one of about five subscribers who lose a packet to the honest relay and go round again. Its mean over 16 other seeds went from 22.4 to 21.9 s |
| A result at a cursor of 0.1.0 may give `repeated` as 0 or as the true number | The audit was wrong, since that cursor claims no earlier result. `added` is still checked whole, and no other number passes. It would miss a `watch` that forgot what its own output file shows |
| Lines lost from the audit's disasters, the exchange's `machine.rs`, `gaps.rs` and model of the floor, the feed's `history.rs`, the forest's `storage.rs`, core's `work.rs`, the relay's `overload.rs`, and the command's `relay.rs` and `lines.rs` | A third model, which wrote none of them, found each as strict as at 0.2.0 |
| Five scripts of restores, changed since the nodes now wait where they forked | The same third model read each against its original: they still fail on the loss, and two check more |

## The last changes to existing tests

One more model, which had written none of them, read each against its earlier version.

| Change | Verdict |
|---|---|
| The audit damages every small file each time | Stricter. A damaged one puts no node in doubt, so it hides no damage to the log |
| The audit upgrades from either release | As strict from 0.1.0. From 0.2.0 it also checks `repeated` before the upgrade |
| Python's place of the first release; the forest's record of outages; the command's `backup.rs`, `outputs.rs` and `resume.rs`; the exchange's `backups.rs` | The same assertions or more. Each expected failure that became a plain test keeps its trigger |
| The crowds' `search.rs`, `misses.rs`, `overload.rs` and `main.rs`, against 0.2.0 | Stricter: p99 for each trick, longer watches, ceilings. The stopped readers' 11 s is the old 10 s and `watch`'s extra second |
| The listed miss of an undisturbed p99 of 251 ms, where 0.2.0 met 250 | Weaker by 1 ms in one run. It stays, since [40 other seeds](bugs/known-misses-hid-failures.md) show no loss |
| A download that has not started is begun again | As strict. All must still run before the waits are measured |
| JavaScript's tests of failovers and of the page keep honest relays away until a lie has come | [The tests were wrong](bugs/failover-tests-race-the-lie.md). They still require the same blame and every result, and late relays are also tried with an honest one in reach |
| The property of live results ignores one pair of method and scope | As strict. That line counts what the seeds cover, the same three pairs are required, and the default seeds pass without the change |
| `memory.rs` uses a true proof with one false name; `frames.rs` lost a board over many eras | Stricter. Both old tests pass, the second with pieces at its frame's scale |
| `frames.rs` lost the tests of the bound on a board's symbols | Right for two, as the bound is gone. **The third asked for as many symbols as a feed has**, and its successor asks for 1.2 million. [What is left](bugs/board-of-a-million-symbols-rejected.md) has an expected failure again |
| A restore after most members were replaced gained a relay, and passes | **Eased.** Without a relay [it still waits](bugs/vouch-after-most-members-are-replaced.md), so the old test is back as an expected failure |
| Three tests of restores vouch, silence a relay, or kill the new member later | They were outdated: the nodes now wait for a member that a relay names. The assertions are the same, and that wait has its own tests |
| The feed's rivals, slow replies and successors | As strict. A slow reply takes a second longer, so that it outlasts an empty frame. The test hands over the lineup that a leader would, and the exchange's `upstreams.rs` has a real one |
| Eight copies of testers' scripts | Seven are as strict, or check more. That of the restored old member shows its bug on 0.2.0 and passes now. That of the clock change is weaker by design: it accepts that the short window is refused, and still fails on a silent loss |

Ten more seeds of random queries on fractional sizes, on real processes, gave 40,780 results with no rejection, stall or disagreement.

## Still weaker than the promise

Another model, which wrote none of these, traced each to its commit.

| Check | What it lets pass | Verdict |
|---|---|---|
| The audit times the 500 ms to a head only in calm spans, and calls 2 s on time | Lateness under overlapping faults | Never eased. 04fd2e1 added it, where there had been no timing. A fault can cut the witness off from a head that was sent in time |
| The scan damages the newest 8 files of trades, where it took 200 | One that expires before it is mended | The test was wrong. It keeps 17 pages from then on, so it waited for ever for expired files ([the audit](audit.md), run 18444f1). Summaries still get 200 |
| The audit keeps subscribers with one relay away from a liar that refuses | A lone relay's false refusal | An open bug, with its own expected failure in `known-issues/lone_relay_ends_query.py` |
| The workloads for scale, overload and cuts are smaller or kinder than 0.1.0's | Three times a relay's capacity, where it is twice; 7 relays of 10 dying at the burst's peak, where it is 1 of 4; two machines lost at once, where it is one | **Not restored.** They are benchmarks with no verdict in CI, and the old ones need 55,000 to 2 million subscribers on cores of their own. [Performance](../docs/performance.md) states what ran |

## Four more, which an independent model reader of the history listed

| Change | What I ran | Outcome |
|---|---|---|
| An application is not told that another relay is full while its home serves it | The relays' own counts of refusals, in 96 runs of cuts of 5 and 30 s and of narrow links | All were 0, so the rule hides nothing there. The tests of short cuts and of a cut of 30 s now require that count to be 0 too |
| `a_relay_that_ends_a_silence_does_not_slow_the_search` blocks connections | Its old scene | It cannot run, since its silence drops only datagrams, and home serves the subscriber again after 6.4 s. `a_silence_of_every_relay_s_datagrams_is_ended_by_a_stream` now has that scene. The wait of 1.5 s only checks that the speaker was heard |
| A flooded relay gets 0.034 or 0.04 cores, where it had 0.02 | Both transports at 0.02, 0.025, 0.03 and 0.036 | It fails up to 0.03 and passes at 0.036, so little slack came with the measured costs |
| A false log may take 24 bytes a row, where it had half its size | The four cases | Records take 6 kB, and have their old limit again. Bars take 12.6 bytes a row, which is four times their size, and may now take 16 |
