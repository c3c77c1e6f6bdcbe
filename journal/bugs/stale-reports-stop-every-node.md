# A survivor recorded a head that lost members had reported, and every node stopped for good

- **Found by** the audit's restore beside a survivor, in 3 runs of 3 on a release build. An independent model's reading of the first fix found the second case.
- **How it showed.** The two restored members elected the survivor, and all three exited with "its head for epoch 805 is not the one that the log records". Nothing wrong was signed.
- **Cause.** The survivor counted heads that the others had built from entries which its own log lacked.
  1. As a paused follower it read their reports, which stood until their connections timed out. Elected within that second, it recorded their head, and sealed the same epoch empty.
  2. As a leader that had a successor without knowing, it read that one's heads, and put a record of one in its own log. That entry outlived the others' disks, and was committed.
- **Fix.** A new leader forgets all reports and calls the members again. Each report also says whether its sender follows another node, and then decides nothing. Members of 0.2.0 neither send nor read that field.
- **Tests.** The two in exchange/tests/exchange/reports.rs, one for each case, failed before their fixes. The second rule alone now passes both.
  The model `tests/model/reports.rs` needs both rules: a leader that has lost its own disk is still followed for a moment, and may be elected again later.
- **Wrong guesses.** A deadlock, since the logs simply ended; then the taking back of history, which had not begun.
- **Not taken.**
  - Dropping a report when its connection ends: after a loss of power that takes the same second.
  - Recording only epochs that the leader has sealed. A seal that it has merely proposed may differ from its successor's (`CountAfterOwnSeal` in the model). Waiting until it has applied one would let a leader whose signing is slow hold up the others.
  - Forgetting the members' word on their doubt as well. An unknown member blocks nothing either, each report of heads brings that word anew, and whatever rests on it asks for a newer one.
- **Cost.** A new leader's first record waits one more round trip, which was not measured. A node keeps six connections to each member ready, and not four, so that it waits for no handshake as well.
