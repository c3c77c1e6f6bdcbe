# A restart while the only member was replaced could halt the feed

- **Found by** an independent model tester of replacements, in 7 of 20 restarts within a second of the new node's catching up. 0.2.0 did it in 5 of 20.
- **How it showed.** Both nodes ran with whole disks, and nothing was signed until the old one restarted.
- **Cause.** A starting node's floor is the newest entry that any node has, and only a voter can be elected to pass that on. The old leader went on closing epochs after writing its own removal. The new node refused those entries once it had applied the removal, and after a restart it waited for them.
- **The same kind, found by reading.** The leader sent a learner entries that its own disk lacked. If the only member then lost power, it waited for entries that only the learner had, and no restart helped.
- **Fix.** No entry is left with a node that has no vote. A leader writes nothing once it begins to remove itself, and sends a node that joins or leaves only what it has stored. Both only take away steps that the floor's model allows, so the floor and its argument are unchanged.
- **Not taken.** Leaving a replaced member's entries out of the floor would change the safety argument. Letting that member lead on would mean taking entries from a replaced node. Handing over before the removal leaves the case in which the old node is elected again.
- **Cost.** Replacing the leader of three stops trades for 359 to 424 ms, against 321 to 376 on 0.3.0. For an only member it is 308 to 321 against 309 to 325 (three alternating runs each).
- **Tests.** `replacement::the_only_members_successor_restarts_as_it_takes_over`, `replacement::the_only_member_loses_unsynced_entries_while_its_successor_catches_up` and the scene `new_only_member_restarts` failed before. A sweep killed the old node, the new one or both at 34 moments from 0 to 3 s after the new node caught up, and all 102 runs passed.
