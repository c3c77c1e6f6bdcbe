# Subscribers behind a policer might never recover

- **Found by** the simulation, when [margins](../delivery-margins.md) were studied.
- **How it showed.** After a site died, a survivor lost 22% of its packets and saw none of it. Recovery took 29 s with seed 101, and did not come with seed 3.
- **Cause.** The same leases are last in each burst, and one that has lost something is not marked for 10 s.
- **Fix.** That suspicion is lifted for 10 s whenever over an eighth of the leases lose something within a second.
- **Test.** `a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site` in sim/tests/crowds/collapses.rs. Seed 101 now takes 5 s, and seed 3, which the rule was not chosen on, under 6. It was shown only in the simulation.
- **Cost.** A large group on a bad path of its own, at many addresses, now slows the relay's rate. A sudden crowd by stream still overfills a policer. With this fix and its twin, the stayers who turn stale when a site dies went from 68 to 90 of about 800 on seed 0, and from 38 to 134 on seed 5, and one undisturbed p99 [passed its 250 ms](known-misses-hid-failures.md) by 0.1.
