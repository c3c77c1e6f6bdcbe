# A revoked publisher could publish again after a restore

**Found by** an independent model tester of the whole system, from a known issue: the revocation was later than the backup, and the publisher's next trade was signed.

**Cause.** Only the log knew of a revocation.

**Fix.** `publishers revoke` signs it with the root key, and the leader hands it to the relays, which store it (`feed/src/revocations.rs`). The leader swaps revocations whenever it hears the relays,
and commits any that its log lacks before it takes trades. `operator.toml` records them too, so `status` warns if every relay has forgotten one.

**Tests.** `doubts::a_revocation_outlasts_a_restore_and_a_restart_of_the_relay` and `one_that_no_relay_remembers_is_reported`.

**Not chosen.** Rotating the key with each revocation would have made a restore wait for the operator, with no change of protocol, but is a side effect that nobody asked for.

**Cost.** One more kind of call, which relays of the release before hang up on. The command needs upgraded members, writes `operator.toml`, and waits up to 3 s for silent relays.
Relays learn how many publishers were revoked, and their random numbers. One call holds about 7,000, and beyond that many in a feed's life relays are told of no more.
