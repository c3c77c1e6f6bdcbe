# After a restore, `keys rotate --retire` made a retired key count again

**Found by** an independent model tester of the operator's tools, with the relay lost too. The new key was "2" again, and `lowest_serial` fell from 3 to 2.

**Cause.** The serial came from the leader alone, and `lowest_serial` was assigned.

**Fix.** Each serial is recorded in `operator.toml` before its key is sent. The next is above that, the leader's and `lowest_serial`, which only rises.

**Test.** `doubts::serials_and_the_lowest_that_counts_rise_although_no_relay_remembers_them`.

**Cost.** `keys rotate` must be able to write `operator.toml`, which the release before cannot read afterwards. A refused rotation uses up a serial.
