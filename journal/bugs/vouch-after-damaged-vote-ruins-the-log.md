# A true `--vouch` after a damaged vote file ruined the log

Found by an independent model tester of the exchange. One bit of a single node's `raft/vote` was flipped. With `--vouch` it elected itself in term 1, appended after entries of term 2, and never started again.

**Cause.** The floor's ballot came from vote files alone.

**Fix.** It is at least the ballot of the last entry. The model of the floor always assumed this: an old disk there has the lowest ballot that its log allows.

**Test.** `disks::a_vouch_after_a_damaged_vote_goes_on_above_the_log`, which failed before.

**Cost.** None. A log that was already ruined so is not repaired.
