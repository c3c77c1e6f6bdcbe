# `amend` was refused while the leader ran another release

The fix for [reused numbers](amendment-hits-trade-with-reused-number.md) caused it. Each release's `amend` failed at once under the other's leader, so a program had to be replaced at the very moment of an election.

**Cause.** A leader of 0.4.0 cannot read a row that has a time, and an upgraded one must not apply a row that has none.

**Fix.** The upgraded `amend` takes that leader's refusal for "no leader yet", and waits within its patience. The manual's order is then free of refusals: the followers, the programs that amend, and last the leader.

**Not chosen.** Leaving the time out, at either end, busts the wrong trade after a recovery. Having an upgraded follower check the times needs a new request, which would serve only this one upgrade.

**Test.** `amend::tests::rows_keep_their_times_and_wait_for_a_leader_that_knows_those` in the publisher's crate.

**Cost.** Amendments wait from the programs' upgrade until the leader's. Against an exchange that is never upgraded, `amend` fails after its patience and not at once. An `amend` of 0.4.0 is still refused by an upgraded leader.
