# After a recovery, a repeated file busted another trade

The manual admitted it, and an independent model tester of known issues showed it. A recovery gave trade 1 up, a new trade got its number, price and size, and the old file busted that trade with exit 0.

**Cause.** A row named its trade only by a number that a recovery can give out again.

**Fix.** A row can have `was_time_ns`, which must be its trade's time. A trade that was signed on a later timeline than the first is amended only by a row that has it.

**Not chosen.** Naming the timeline is weaker. Acknowledgements do not give it, so a row written after the recovery from an earlier acknowledgement would get the new timeline, and still hit the wrong trade.

**Test.** `amendments::a_row_without_a_time_never_hits_a_trade_that_was_signed_after_a_recovery`, and `a_number_that_may_have_been_used_twice_needs_its_trade_s_time` in `verdicts.rs`.

**Cost.** After a feed's first recovery, files need one more column. Rust's `Amendment` has one more field, and a leader of 0.4.0 refuses a row that has a time.

**Second fix.** A rollback that no witness notices gives numbers out again too, with no new timeline, so an old file could still bust another trade. Every row now needs its time, and the rule about timelines is gone.
Asking for it only in a later stint was not built, because every restart begins one, and files would then start to fail on some later day.
`amendments::a_row_that_was_written_before_a_rollback_never_hits_the_trade_that_got_its_number` fails without it. With `a_row_for_a_lost_trade_is_neither_applied_to_its_successor_nor_taken_for_a_repeat`, it replaces the tests above.

Every file needs the column, and an upgraded leader refuses `amend` of 0.4.0. So that amending need not pause in an upgrade, the new `amend` at first left the time out for a leader of 0.4.0. An independent model tester of the fix busted the wrong trade that way, so such a leader is refused again.
The tester's script wrote no time, so it was rerun with that column added.
