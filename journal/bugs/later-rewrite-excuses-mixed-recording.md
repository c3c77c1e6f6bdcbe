# Any later `rewritten` let a recording of two histories pass

- **Found by** an independent model tester of [the fix for an epoch that was signed twice](verify-stops-at-epoch-signed-twice.md).
- **How it showed.** Joined recordings gave two volumes for epochs 30 to 60, and `verify` exited with 0, since an unrelated rewrite from epoch 105 followed.
- **Cause.** A rewrite excused every result of an earlier stint, whatever its epoch or its place in the file.
- **Fix.** It excuses only results that came before it in the file, from its own epoch on.
- **Test.** Two more joins in `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback`.
- **Cost.** None.
