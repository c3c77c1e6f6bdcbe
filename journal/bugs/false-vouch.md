# A false `--vouch` loses trades

**Found by** an independent model tester of the whole system, from a known issue: the only member with a commit was left stopped, and the others were vouched for.

**Fixed in part.** A vouched node is in doubt (restore-while-relays-silent.md), so it hears the relays, also beside a running survivor. With an empty or damaged disk it waits for all of them, and otherwise for 3 s. The member that was left out can rejoin (newer-backup-breaks-member.md).

**Fixed for a feed with two witnesses** by [acknowledging-what-is-stored.md](../acknowledging-what-is-stored.md). A trade that no relay has is not acknowledged, and a vouch spares no own relay. The tests are the scene `false_vouch` and the control of `rollback_without_witnesses`. Without witnesses, a trade that only silent relays hold can still be lost: a silent relay with more looks the same as one without, and `--vouch` exists to end that wait.

**Tests.** `doubts::nor_with_one_that_was_falsely_vouched_for` and `a_vouch_for_an_old_copy_beside_a_survivor_asks_the_relays`.

**Wrong guess.** At first every vouch waited for all relays. An independent model tester showed that one dead relay then halts the commonest true vouch, for a crash while another member is down (dead-relay-stops-feed-after-vouch).
A disk that seems whole is no more suspect than at any restart. The test is `doubts::no_relay_halts_a_true_vouch_or_the_swap_of_one_disk_after_it`.

**Cost.** Up to 6 s more at a needed `--vouch`.
