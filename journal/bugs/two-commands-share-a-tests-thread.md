# A test hung when two commands shared one thread

- **Found by** CI.
- **How it showed.** `a_member_whose_replacement_is_repeated_only_after_the_recovery_can_join` never ended, in 2 of 10 runs.
- **Cause.** `recover` now edits `operator.toml`, and waited for its lock on the rig's only worker thread. `members replace` held the lock, and needed that thread. Real commands are separate processes.
- **Fix.** The rig gives `recover` a runtime of its own.
- **Wrong guess.** A replaced member was cut off before it got the key that it cannot open.
- **Cost.** None.
