# A member's doubt ended before it had the log

**Found by** an independent model tester of the fix in restore-while-relays-silent.md. An erased member and a stale one were both fetching the third's log over slow lines, when that one lost its disk too and was restored.
The two counted as a sound majority, and signed 20,000 trades away without asking the relay.

**Cause.** A majority's word ended a member's doubt as soon as it had its floor. The floor was then lost with its only holder. The model hid this, since it copied the log in the step that ended a recovery.

**Fix.** The word counts only once the member has caught up.

**Tests.** `doubts::a_member_stays_in_doubt_while_it_has_the_floor_and_not_the_log`, and the model's `ClearAtTheFloor`.

**Wrong guess.** The earlier word was chosen so that an erased member would need no relay if another died during its catch-up. Keeping that word while the floor is not lowered fails too: a leader of a new generation passes the floor by its term alone.

**Cost.** If a second member stops while an erased one catches up, the feed waits for that member or for every relay.
