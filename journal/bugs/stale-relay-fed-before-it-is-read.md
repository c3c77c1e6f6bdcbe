# A restored exchange moved a stale relay on before it had that relay's files

**Found by** an independent model tester of the fix in restore-expires-relays-copy.md. A relay that had been down for longer than the others' retention was started for the restore. It jumped to the head that the members had taken back, and deleted the only copy of 1,000 trades.

**Cause.** Members in doubt signed nothing, but announced what they had taken back.

**Fix.** A member announces that only once it lacks no file, or its doubt is over (`Outlet::hold`).

**Test.** The last check in `doubts::nothing_is_signed_before_the_members_have_the_files_that_a_relay_holds`.

**Cost.** Relays that are behind stay so during a restore. For one that other relays feed, see own-relays-move-stale-relay-on.md.
