# `verify` stopped at an epoch that was signed twice

- **Found by** a property test of rollbacks. An independent model tester showed that the two heads can be told apart.
- **How it showed.** A subscriber that recorded through a rollback, or started again as the manual says, could prove no later result.
- **Cause.** Heads and results were compared by timeline and epoch, and a rollback starts no timeline.
- **Fix.** Two versions from one stint still stop it at once. Two from different stints do not. The file then fails at its end, and only if it has a result that is not shown to hold in the latest history, with no `rewritten` after it.
- **Test.** `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback`. The property tests in the same file no longer excuse this error.
- **Not taken.** Always failing at the end. Python and JavaScript give no result unless all hold, so an honest file would still have proven nothing there.
- **What failed.** Taking a proof with no stint for one of the first stint. A query that allows no symbol shows none.
- **Cost.** None.
