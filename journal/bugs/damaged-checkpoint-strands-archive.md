# A damaged checkpoint kept the archive from handing over trades that it held

**Found by** an independent model tester of the operator's tools. With the members' disks lost too, `recover` advised giving the archive up, and its later trades were signed over.

**Cause.** Without a checkpoint a relay replays only 1,024 pages, and otherwise relies on an upstream's checkpoint.

**Fix.** The archive starts from its newest milestone, which is at most 1,024 pages old, and replays all that follows. The damage is logged.

**Test.** `with_milestones_a_damaged_checkpoint_costs_no_page` in the forest's `storage.rs`.

**Left.** An ordinary relay keeps no milestones.
