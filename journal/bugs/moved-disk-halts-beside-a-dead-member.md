# With one member down, moving another to a new disk halted the feed

**Found by** a model that compared the manual with the promises.

**Cause.** A member with a new disk is in doubt, and only a majority without it could end that.

**Fix.** A stopping member tells those who keep its position whether it was free of doubt. If so, its next run ends the doubt about its disk once its log has reached that position, in the same generation. It then holds all that it ever confirmed, as if it had kept its disk. Its run is still unproven, so the witnesses are asked. Doubt that comes from history which was taken back stays.

**Test.** `outsiders::a_member_gets_a_new_disk_after_a_clean_stop_while_another_is_down`, and for the limit `a_clean_stop_ends_no_doubt_that_came_before_it`, in the exchange's suite. The model `doubt` has the new step, and fails if the stopped run may be in doubt or the log may fall short.

**Cost.** A field at the end of two messages. The halt stays until both members are upgraded.

**What stays.** A signing key that runs out still halts the feed. Subscribers refuse anything that it signs later, and the root key is on no member.
