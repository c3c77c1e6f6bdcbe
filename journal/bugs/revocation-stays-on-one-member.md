# A revocation stayed on one member

**Found by** an independent model tester of the fix in revoked-publisher-after-restore.md. The relay was down at `publishers revoke`, the leader then changed, and the relay never learnt of it.

**Cause.** Only the leader of that moment was given the signed revocation.

**Fix.** The command gives it to every member that answers. **Test.** `doubts::a_relay_that_missed_a_revocation_gets_it_from_the_next_leader`.

**Cost.** Beside a silent relay the command takes up to 3 s more.
