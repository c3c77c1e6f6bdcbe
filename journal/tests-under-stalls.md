# Tests on a machine that stalls

[One test](exchange-recovery.md#on-real-nodes) failed in CI because a stall caused an election that it did not expect. To find the others, the suites ran with 32 threads on 8 busy cores,
and were stopped for 100 to 500 ms every 1 to 3 s.

| Suite | Runs that failed, before | After |
|---|---|---|
| Exchange | 6 of 6 | 1 of 3 |
| Feed | 2 of 6 | 0 of 4 |
| Relay | 20 of 32, some on partly mended code | 1 of 7 |
| Commands | 5 of 6 | 1 of 3 |

Some failures were the product's: operators' orders gave up at an election, and `bench --against` took an interrupted wait for an error. Most were tests that took the machine's delay for the product's.
Longer limits or retries would have hidden real faults too, so each scene was staged by events where it could be. These changes touch a test's timing, workload or limit. Each test still fails without the rule that it guards.

| Commit | Why the test was wrong | Now |
|---|---|---|
| 0b6cf32 | Simulated disks also made a real fsync, which added other programs' delays | A sync takes 1 ms. What is durable was already the simulation's to say |
| f0d9505, 107e4ff | A stall's election counted against a hung disk, or passed for a hand-over | Followers cannot campaign at those moments |
| 9aae6b8 | Waiting for a core counts as load, and swamped the guessed load under test | Epochs of 1 ms make the guesses 100 times as large, and the limits are scaled alike |
| 0bc8c1c, e9797ac, cbeba94 | A limit of 30 datagrams depended on how late the relay was | It limits tries and requests. The first replacement was weaker, and passed a build that sent 45 |
| dfc8c40 | [The narrow line](feed-distribution.md) left a margin of 10 ms | It is 20 ms kinder |

One cure was [made in the product and taken out again](exchange-elections.md#keeping-a-leader-that-is-busy-with-a-backlog).

## A liar that had said nothing false

`lies::replay` failed once: its subscriber left the liar for lateness, and rejected nothing. A quarter of replays are true updates out of their place, which are ignored, and the test woke the honest relay after the first lie of any kind.
It now wakes it after the first rejection. Its assertions are the same.

## What can still fail under such stops

- The benchmark's tests, since it counts its own pause as a head signed late.
- JavaScript's liar tests, probably when the subscriber leaves before the lie.
- `a_lone_joiner…`, by how nonces are batched, and `honest_results…bursts`, when acknowledgements run 2 s late.
- `a_pause_of_every_disk_causes_no_election`, by a needless hand-over.
- `updates_go_only…`, once, waiting for a datagram. The cause is not known.
- The whole exchange suite, when it is so short of processor that it runs out of files.
