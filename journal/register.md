# Nothing is signed until most witnesses have recorded it

This supersedes [proven-runs](proven-runs.md).

## The problem

Members signed before anything outside them knew. Members that went back together could not tell, so every guard inferred the rollback from something else: the age of a process, a leap of the clocks, or the relays' heads at a cold start.
Each left a case open. The last one [could not be closed from within](bugs/restored-memory-begins-no-stint.md): members that are restored with their memory and their clocks have exactly the inputs of members to which nothing has happened.

## The choice

Each witness syncs a term and a mark, and the leader records a head only once most hold a mark of its `Seal`. [The manual](../docs/exchange-safety.md#the-register) has the rules.
Certificate Transparency's Sunlight locks its checkpoint in an outside store for the same reason.

The model came first. It calls the witness's own step and the leader's own rules. Each simpler rule below breaks a promise in it, by a run of at most 14 steps.

| Simpler rule | What goes wrong |
|---|---|
| Marks are unsigned | One lying witness shows a high term, and so hides the honest marks from a starting member |
| A mark is only a place in the log | A leader that is restored with its memory writes another entry there |
| An offer replaces whatever mark is there | The same leader never looks at the original's mark |
| Witnesses have no identities | An erased one and a slow one make a majority that has seen nothing |
| The first set of identities needs only a majority | The same, after a rollback to before the first mark |
| A set of witnesses changes in one step | Rolled-back members seat the new witness, and go on with it and the slow one |
| Snapshots are made of what is committed, or are compared by index | A mark of the other history passes for contained |
| A joint membership is not marked | The replaced member and an old disk make a second exchange |
| A starting member hears two witnesses | The one that has forgotten is among them |
| A member trusts what it has applied | Its entries are replaced under it |

The cases as built have from 8,000 to 8.1 million states. Those of the quick tier take a few seconds, and the two long ones about 10 and 50 s.
Three things made that small enough: one member stands for all that go back together, signing is never put off, and two witnesses are interchangeable. Before the last two, the largest case had 17.6 million states.
Snapshots cost no state at all, since the latest possible snapshot is the worst.

## What the model found

- **A liar could stop a deposed leader with a false alarm.** It showed the successor's genuine mark with the old term, which read as a rollback. A mark's term now counts as a term.
- **A liar can force a recovery** if a member's disk was also rolled back: it hides a mark that only it holds from the starting member, and shows it to the next leader. Nothing was signed under that mark, so this costs only time, and it stays.

## Other choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who signs a term | The signing key. The root key certifies it, its serial gives the timeline, and every `node.toml` of 0.5.0 can open it | A member's TLS certificate. Witnesses do not know that authority, so an upgrade would have needed new files for every node |
| A key that has leaked | A witness refuses keys before that of its mark, and those that its `feed.toml` has retired | Refusing keys before that of its term. A starting member may sign with a key that is never committed |
| Where the hash begins | At the first `Seats` entry | At the snapshot: members of 0.5.0 made theirs at different entries. At each term: two histories can share a term's entries |
| Whether a term can be raised twice | Yes, so a lost answer needs no election. The named mark already tells two leaders of one term apart | Only once, which also would not stop a leader that is restored with its memory |
| The register's file | Four blocks, changed in place with one sync | Replacing it, which takes two syncs, needs room, and waits for the file system's journal. Two blocks, with which a damaged one passes for a torn write and the register goes back unnoticed |
| The register's link | Its own, which reaches the register's thread only with an offer that changes it | The feed's calls, which run at low priority and share their allowance with every stranger |
| When to mark | After the `Seal` is committed | When it is proposed. That would hide one more commit, but a mark could then name an entry that intact disks lose |

## What it costs

These are milliseconds from an epoch's end to its head, from `bench workloads/small-market.toml --subscribers 20 --witnesses 3` with `--rate` and `--witness-round-trip`, in three alternating runs of 20 s.
Both builds are 4f5e0d29 in the dev profile, and the first has the marking and the wait taken out. All nodes shared four cores and one disk, on a machine with a load of 60 to 160. The time that the host withheld was not recorded.

| Trades a second | Round trip | Without: p50 | p99 | With the register: p50 | p99 |
|---|---|---|---|---|---|
| 4,000 | 0 | 7.8, 6.9, 7.2 | 15.8, 12.9, 15.5 | 11.4, 8.9, 8.4 | 134, 17.3, 17.1 |
| 4,000 | 10 | 6.9, 6.4, 7.1 | 18.2, 12.3, 14.7 | 14.9, 16.0, 16.5 | 24.0, 26.4, 21.7 |
| 4,000 | 10, and one witness syncs in 160 | | | 15.7, 16.2, 15.2 | 24.5, 23.4, 20.7 |
| 4,000 | 30 | | | 36.6, 37.1, 37.0 | 45.1, 59.8, 44.0 |
| 150,000 | 10 | 21.2, 21.1, 22.1 | 38.7, 37.5, 40.3 | 24.2, 24.7, 25.2 | 37.9, 38.8, 45.5 |

One slow witness costs nothing. The aim was at most 3 ms more at p99, with witnesses 10 ms away. A busy feed met it in two runs of three, and missed by 2.2 ms in the third.
A quiet feed misses it by 3 to 11 ms, and must: the mark cannot leave before the epoch has ended, and there is no build to hide it. The cause of the run with 134 ms was not found.
### Against 0.5.0, at the full rate

Release builds of 3406a7ba and eda411ae ran in turn on 32 cores, three times each, with three members, three witnesses, 400,000 trades a second in 1,000 symbols, and 50 subscribers.
The command was `tickproof bench` with `--witnesses 3`, `--witness-round-trip` and `--nodes`. Runs at 10 ms lasted 30 s and the others 12 s, so a p99 rests on one to three epochs. Times are in ms.

| Witnesses | Build | Head, typical | Head p99 | Acknowledgement, typical | Acknowledgement p99 |
|---|---|---|---|---|---|
| 0 ms away | 0.5.0 | 19.3, 20.0, 17.6 | 33, 40, 25 | 79, 80, 76 | 132, 135, 128 |
| | With the register | 20.1, 20.1, 20.1 | 61, 27, 97 | 80, 81, 81 | 136, 133, 191 |
| 10 ms | 0.5.0 | 17.3, 17.3, 17.5 | 28.4, 30.5, 27.4 | 87, 86, 85 | 139, 138, 137 |
| | With the register | 21.3, 20.4, 20.4 | **43.4, 33.7, 30.8** | 92, 90, 90 | 150, 143, 141 |
| 30 ms | 0.5.0 | 16.7, 19.3, 16.8 | 40, 59, 25 | 108, 115, 106 | 162, 185, 157 |
| | With the register | 38.9, 37.8, 41.4 | 50, 44, 63 | 128, 125, 131 | 180, 176, 181 |
| 10 ms, and one syncs 160 ms slower | 0.5.0 | 15.6, 19.1, 16.2 | 25, 35, 24 | 85, 90, 84 | 136, 144, 135 |
| | With the register | 20.1, 18.8, 22.2 | 50, 26, 35 | 90, 87, 93 | 145, 138, 146 |

**The aim of at most 3 ms more at p99 with 10 ms is missed,** by 15.0, 3.2 and 3.4 ms more in the three pairs. The typical head is about 3 ms later, so the build does not quite hide the round trip and the witness's sync. A slow witness adds nothing to the typical head.
The host withheld 5, 22 and 0.5 core-seconds from the old build's rounds, and 59, 2 and 2 from the new one's. The first of those includes the run below. The 97 ms on a quiet host is not explained.

Three earlier rounds of 882ae58e gave 29.2, 30.1 and 97.5 ms at p99 with 10 ms, the last while the host withheld 135 core-seconds. They have no partner, since the benchmark could not then start 0.5.0's members.

`fault-crash.toml` ran once with 160,000 subscribers on four relays and three witnesses. The killed relay displaced 37,384, whose longest wait was 391 ms at p99. All 14.4 million results were checked, and none was wrong, skipped or repeated.
Only 140,800 were held, and the report named no limit. That was not traced.

## Wrong guesses

- Fencing the marks seemed enough for a recovery. But an epoch that was marked before the fence can still be signed and synced after the recovery has read the witnesses, and be acknowledged. So a closed witness also confirms nothing of that timeline.
- The check on applied entries was first meant for the log's truncation. openraft never gets there: it takes any entry at or below its commit index for a match. The check is now on the leader's requests.
- A leader that had been shown a rollback asked anew every half second. If only one witness held the other history's mark, it signed an epoch whenever the other two answered first. That was safe and useless, so the proof now stands for the rest of the term.
- Marks of earlier timelines were first ignored by the key's timeline. But the 1,024th rotation changes that without a recovery, so the log keeps the timeline of its last recovery.
- The marks of a majority seemed to show whether an epoch may have been signed. But a start from cold can forget a `Record`, which no mark covers. If one witness had forgotten the mark too, a second never had it and the third was slow, `Restart` built that epoch anew, and it was signed twice.
  A leader now rebuilds only once every witness has shown its register, and the model checks that.
- A genuine offer seemed proof of a leader, but anybody can read one from the register and repeat it. With 28 such connections at each of two witnesses, heads came 136 ms after their epochs' ends at the median, where 8 ms was usual.
- Terms from 2^62 on counted as closed, and a leader campaigned above any other. So one offer of 2^62 - 1 under a stolen key raised Raft's term to where no witness confirmed anything, in any later timeline too.
  A fixed limit only moves that edge. The limit is now the generation of a century from the present, which rises faster than elections do.
- A recovery waited for ever if one witness was erased and another given up, since neither kind alone was a majority. They now count together.

## What is weaker

Proven runs began a stint whenever most members had restarted, even under a leader that ran on. The clocks' watch began one after an absence of 1 s.
The register stops both rollbacks outright, unless a witness goes back too. For that case the watch was [put back](stints.md#what-the-register-left-open). A leader that loses touch with most members [also begins one](restarting-without-a-person.md).

## Tests

`rollbacks::register` runs real processes. For a restore of memory it pauses the members, lets others go on from their disks at their addresses, and then wakes the first. No virtual machine was restored.
With the marking and the wait taken out, six of those seven had not passed after a minute, where each takes under 15 s. The seventh checks that trading goes on.
The model has one timeline, so closing one rests on those tests.
