# The tests' honest relay read an erased member's folder

**Found by** CI, after a relay had stopped denying files that its disk may yet read. `relays_that_stall_hold_up_no_other_that_hands_history_back` and `a_relay_whose_checkpoint_is_false_is_asked_for_nothing_more` failed in every run, since the recovery waited for the honest relay.

**Cause.** The tests were wrong. Their relay served a view that a member had signed, and so read its files from that member's folder, which the test then erases. It used to deny those files at once, and the recovery ended with a gap that no test looked at. Now it rightly says for a minute that it is busy.

**Fix.** `stop_and_keep_only_the_wanted` follows the signed epochs into a folder of their own, so the relay really hands the history back. No assertion or limit has changed. The seven tests that use it passed eight runs each.
