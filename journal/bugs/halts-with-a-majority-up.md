# Halts with a majority up, which stay

The first three ended with [restarting-without-a-person](../restarting-without-a-person.md).

Found by independent model testers. Each has a scene in `known-issues/`, waits without signing, and says why. These were argued, and no fix was built.

| Scene | Why it waits |
|---|---|
| `one_member_down_another_crashes` | The absent and the crashed member may have committed trades together, before the second's disk was put back. Neither running node can tell that from a plain crash |
| `restart_during_replacement` | The same, while the dead member may still vote |
| `clean_stop_of_both_survivors` | Positions live in the keepers' memory, since a copy of a disk would carry any mark on it. With three members, marks that a keeper voids durably might do, as only one disk may be old. With five, a node and one keeper may both be. That needs a new protocol and its model. A node now warns when it stops without leaving a position |
| `two_clocks_disagree` | Either may be the wrong one. Following the fast one signs the future, and following the slow one backdates trades and makes old results look fresh |
| `long_outage_recovery` | A day is 864,000 epochs, each signed and chained. Skipping them needs a new format, and taking trades sooner would backdate them. In one run a day took 133 s on four shared cores, `/readyz` counted down, and a publisher with 10 s of patience waited throughout |
| `starved_members_sign_late` | Nothing bounds the time from a stamp to its signature without a processor. The acknowledgement still follows the signature |

## A second reading

A model that had not written these arguments checked them against the code. Each halt is needed under today's protocol, which does not show that it is needed under every one.

| Scene | Verdict |
|---|---|
| `one_member_down_another_crashes` | It holds: even a survivor that led until the crash cannot rule out a later term, without trusting timers. Two designs would end it. The two could log that the absent member no longer counts, but then it could not stand in if one of them died as it returned. Or a node could keep its floor in shared memory, checked against the last boot id that the survivor saw, which covers only a crash of the process. Neither was built |
| `restart_during_replacement` | It holds. After a crash of all, each disk may be the old one, and the dead member votes until its removal is committed. `--lost` shortens that to about a page |
| `clean_stop_of_both_survivors` | It holds for five members. For three, marks on both disks would be safe if each start voided them durably. That is a fourth way to a floor, with a new file, and was not built: a mistake there loses trades, and the halt loses none |
| `two_clocks_disagree` | It holds. A node can see which clock stepped, but the step may be the correction, as after both machines were paused. Following the other clock would then backdate trades |
| `long_outage_recovery` | It holds. Each head names the one before, so no later epoch can be signed first, and a trade that was stamped meanwhile could not be acknowledged any sooner |
| `starved_members_sign_late` | It holds from the stamp. That relays saw a head long after the acknowledgement had another cause, [which is fixed](head-leaves-after-acknowledgement.md) |

## The runs that look alike

A, B and C are the members, and A is silent. In each row, B and C have the same disks, memory and messages in both runs. So a program that goes on in the first run does harm in the second.

| Halt | Going on is right | Going on does harm |
|---|---|---|
| B has crashed | A died at entry 100, and B crashed with its disk intact | C was cut off at entry 100. A and B committed entry 101, and acknowledged its trade. A died, and B came back from an image made at entry 100 |
| B and C were stopped together | Both stopped cleanly at entry 100, and start from those disks | They stopped at entry 100, and an image was made of B. A and B were started, by the very rule that would end the halt, and committed entry 101. A died, and B came back from the image |
| All crash while A is being replaced | A was dead from the start | A still had its vote. It returned while C and the new node were cut off, and the first row's second run followed |
| The clocks of B and C differ by a second | B is right, and the feed follows B | C is right, and following B signs the future or backdates trades |

The second row holds for any rule under which a majority may start from its disks alone. It does not rule out the marks described above, with which B could start only beside C, and C would store that it had.
That would end the halt for three members, and is still not built.

## A third reading

**Marks on both disks would not do either.** B and C stop cleanly, and an image is made of C. A returns, and A and C go on under a true `--vouch` while B is stopped. A dies, C comes back from the image, and B starts.
Only one disk is old, and both hold the marks of a clean stop. Positions in memory have no such run, since a vouch says that the silent members have stopped.

**Witnesses do not end these halts.** Suppose that every acknowledged trade is at a witness. In the first row's second run, A and B can still sign entry 101's epoch and hand it to one other relay, whose subscribers accept it.
If that relay is silent too, B, C and the witnesses see what they see in the first run. Going on would sign the epoch twice, with one disk lost. Entry 101 may also revoke a publisher, of which no head tells.
The operator can choose that risk with `--vouch`.

**Logging that the absent member no longer counts** would end the first row's halt, once A had been away for a while. It would add a halt when C dies just as a cut to A heals. It is a new protocol, and was not tried.

## Fixes left to try

A fourth model attacked these arguments, and broke two. Neither fix was built.

- **The clocks.** B and C need not decide alone. The operator's witnesses could sign their time against a nonce, and break the tie.
- **A crash during a replacement.** The replacement could first commit that the dead member has no vote, which rules out the harmful run.
