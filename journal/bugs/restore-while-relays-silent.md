# A restore while the relays were silent signed epochs twice

**Found by** an independent model tester of the whole system, with relays paused for 5 s. An acknowledged trade was gone from verified windows, and its number was acknowledged again.

**Cause.** A restored exchange could not tell itself from a restarted one, so it gave the relays the 3 s of any cold start and took silence for "nothing newer".

**Fix.** `restore` leaves a mark, `raft/doubt`. A member in doubt reports that in place of its heads (`doubt.rs`), so no head is recorded on its word. It ends its own doubt (`clearance.rs`) once every relay has
answered it and it holds what they hold, or once a majority without doubt runs beside it. `relays remove` gives up a dead relay. Ordinary restarts keep their 3 s.

**Tests.** `doubts::a_silent_relay_is_waited_for_through_restarts_although_a_stale_one_answers`, `a_dead_relay_is_given_up_by_taking_it_off_the_list`,
`a_member_that_is_restored_or_erased_beside_a_sound_majority_waits_for_no_relay`, and the model `tests/model/doubt.rs`.

**Wrong guesses.** The first design waited for half of the relays. One stale relay and one silent one then fork, which the model shows (`HalfTheRelays`). It also had the leader commit an entry that names the marks.
Letting each member hear the relays itself needs no new entry, so members of two releases still share a log. Clearing a mark at the next recorded head is unsafe: a survivor can record one on the old words of members that have died since.

For copies of all data folders that are put back by hand, see folders-put-back-by-hand.md.

**The script** published before it woke the relays, which a right exchange now waits for. Three more also expected a start or a fork where the nodes now wait. Each was copied and changed as below. Every copy
shows its bug on 0.2.0, and passes now, as does its control.

| Script | Change |
|---|---|
| `restore_while_relays_silent` | The relays wake when the trade is acknowledged, as before, or else after 15 s. It now also fails on a halt, or a number that is skipped |
| `rotate_after_restore_reuses_serial` | They wake when the rotation returns, as before, or else after 2.5 s |
| `backup_of_fork_destroys_remedy` | The paused relay is removed to get the fork, and added again. An empty second relay lets it be removed. It now also counts the members' trades |
| `relay_behind_gap_never_recovers` | The stopped relay is removed, which leaves the gap, and added again at its start |

**Cost.** After a restore or a `--vouch` for an empty disk, the feed stands for at least 3 s more, and for as long as any listed relay is down and not removed.
