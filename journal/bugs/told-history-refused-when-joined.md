# `verify` refused a join in which `rewritten` had withdrawn every lost result

- **Found by** an independent model tester of the fixes to `verify`. The fix for [a later rewrite](later-rewrite-excuses-mixed-recording.md) had caused it.
- **How it showed.** A recording that was told of a rollback was joined with a replay, and `verify` said that the exchange had signed two histories.
- **Cause.** The lost history's last result was moved back to just before the branch, even if the file had none so early. Nothing in the file linked the two stints, so that result was not shown to hold.
- **Fix.** A history whose first result is withdrawn is dropped whole.
- **What failed.** At first a dropped history no longer counted as its timeline's latest, so one that was lost untold before it passed. An independent model reader saw that.
- **Test.** The end of `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback` in `crates/core/tests/proofs/forks.rs`. It failed without the fix only once both histories had a common restart before the branch.
