# A restore after a long outage made the relays delete the only copy

**Found by** an independent model tester of the operator's tools, with an outage longer than the relay's retention. The members lacked files for good, and `status` exited 0.

**Cause.** The leader took back the newest page and at once signed the outage's epochs. A relay's retention counts epochs, so it deleted the older files before the members had fetched them.

**Fix.** A member's doubt lasts until each relay denies having every file that the member lacks and could check (`clearance::lacking_files`). Being busy, silent or sending a false file is no denial.
Taking history back puts every member in doubt, so a majority has the files, and folders that were put back by hand get the same care once any relay shows that they are old.

**Test.** `doubts::nothing_is_signed_before_the_members_have_the_files_that_a_relay_holds`, and the model's `FilesLater`.

**Wrong guess.** At first a survivor stayed free of doubt. The model showed that it and one other member can then sign while a single disk has the files (`SurvivorsStaySound`).

**Cost.** The outage grows by the time to fetch what was signed since the backup, which relays give to the exchange as to a stranger.
