# Members that were upgraded while the archive was down deleted what it lacked

**Found by** an independent model tester of upgrades. The members had a `retention_s`, and the archive failed before it had called an upgraded one. Acknowledged trades then expired at the members and the witness. Release 0.4.0 lost them too.

**Cause.** A member keeps files only for an archive that has called it, or that a command has named. A folder of 0.4.0 records neither.

**Fix.** At its first start on such a folder, a member takes the archive that `node.toml` names to lack everything, unless its record of own relays says that this was removed. Other members and the witnesses learn that from it.

**Not chosen.** Presuming that at every start. A member with a new disk would then spread the address of an archive that 0.4.0 had declined, and nothing would expire.

**Test.** `archive_upgrades::it_keeps_its_trades_for_the_archive_that_init_has_named`, which failed without the fix, and `but_not_if_that_has_been_removed`. The tester's script passes.

**Cost.** A member that was down when 0.4.0 removed the archive, and has never been told, keeps files for it until the operator declines the archive again.

**Still open** for an archive that `archive set` of 0.4.0 added. No member's folder says which own relay is the archive, so it is the same as in a feed with one own relay and no archive. `known_issue_and_for_one_that_was_set_up_later` is expected to fail.

An independent model tester of the fix showed that cost: the other members and the own relay inherit the address, and `status` says nothing. Release 0.4.0 records a decline as it does a move, after which the files must stay, so no rule was added.
`known_issue_nor_if_it_hears_of_that_removal_only_afterwards` is expected to fail.
