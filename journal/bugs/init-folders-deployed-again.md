# The folders of `init`, deployed again, signed the feed twice

- **Found by** an independent model tester of recovery. All disks were lost, and the first deployment was run again while the relay was rebooting. One interval verified as 1,000 trades and as 0.
- **Cause.** Those folders are meant to be copied, so the second deployment has the same bytes as the first, and gave the relays 3 s.
- **Fix.** A leader whose log has closed no epoch, of a feed that is over a minute old, signs nothing until one relay answers. If that has any history, the members are in doubt and wait for all.
- **Not chosen.** Waiting for every relay. No first start could then go on before every relay company had deployed.
- **Its advice misled.** It said to start a listed relay when one ran already, but gave no final answer since the unlisted relay that feeds it was down. It now names that one too, as a restore's does.
- **Test.** `restores::the_folders_of_init_sign_nothing_before_a_relay_answers_if_they_are_deployed_again`, and the one after it.
- **The first minute** is no longer excepted, so a first start needs the same witnesses as any cold start. The test is `restores::nor_do_they_in_the_feeds_first_minute`.
- **Cost.** A first start signs nothing before the operator's own relays and most listed ones run.
