# A clean restart made a sound recording fail

- **Found by** an independent model tester of the clients.
- **How it showed.** `watch` recorded a settlement and the day's bars. After a restart, `verify` called the file cut short, and Python gave not even the settlement.
- **Cause.** The answered query wrote nothing in the second run. That run then had one interval, and was taken for a receipt, which owes all its results.
- **Fix.** Only a recording that holds nothing but receipts owes their results, as the manual already said.
- **Test.** `a_run_with_only_an_unfinished_interval_leaves_the_other_runs_proven` in core/tests/proofs/recordings/splices.rs.
- **Not taken.** A frame for the answered query. It would not have mended existing files.
- **Cost.** A cut receipt that is joined to a run is reported as having no result, and no longer fails the file.
