# One late answer turned a clean restart into a halt

Found by an independent model tester of the exchange. With one member down, another restarted cleanly and then waited for the dead one for ever: always at round trips of 200 ms, and side by side after one slow moment.

**Cause.** A keeper handed a position out once, even if the asker had given up on the answer. A stopping node likewise gave its keepers only 500 ms.

**Fix.** The question carries the run's boot id. The keeper ties the position to the first run that asks, and repeats it to that run alone. All other reasons to void it remain. A stopping node
takes the first keepers that answer, waits up to 3 s for them, and warns if it leaves no position.

**Tests.** `distance::a_late_answer_does_not_lose_the_position_of_a_clean_stop` and `a_clean_stop_leaves_its_position_over_a_line_that_is_slow_just_then` failed before. The model of the floor now lets a run
get the position at any time after it first asked, and handing it to the next run still breaks a promise there.

**Cost.** The boot id is a trailing field, which older members ignore and do not send, so nodes upgrade one at a time. A stop among silent members takes up to 3 s, up from 0.5.
