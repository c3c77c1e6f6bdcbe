# Subscribers behind a policer might never recover

- **Found by** the simulation, when [margins](../delivery-margins.md) were studied.
- **How it showed.** After a site died, a survivor lost 22% of its packets and saw none of it. Recovery took 29 s with seed 101, and did not come with seed 3.
- **Cause.** The same leases are last in each burst, and one that has lost something is not marked for 10 s.
- **Fix.** That suspicion is lifted for 10 s whenever over an eighth of the leases lose something within a second.
- **Test.** `a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site` in sim/tests/crowds/collapses.rs. On seeds 400 to 419, which the rule was not chosen on, 774d0a4 never recovered in four runs, and all now do within 4.7 s.
- **With real processes.** It did not show with 1,600 subscribers on four relays, each behind an `nft` limit on packets. With 2,700 to 3,200 a second and bursts of 120 or more, 774d0a4 recovered within a second.
  With bursts of 60 or 30, 1 to 4% of results stayed late on both builds. The fix dropped 15 to 25% fewer packets there, in one run of each of three settings.
- **Cost.** A large group on a bad path of its own, at many addresses, now slows the relay's rate. A sudden crowd by stream still overfills a policer.
