# `verify` refused an honest recording for a rollback that it had been told of

- **Found by** an independent model tester of the clients, in two forms.
- **How it showed.** A recording held one epoch in two versions, with the `rewritten` that explains them. `watch` was later down across a rollback and a restart, or the file was joined to a replay made two restarts later. `verify` then said that the exchange had signed two histories, for good.
- **Cause.** Any two versions of an epoch made `verify` demand that every result be linked to the file's latest stint. A run that misses two stints cannot link them.
- **Fix.** Two versions count only against the results that they concern. A result fails if a linked later history shows it lost. Where nothing links it to the later version's stint, it fails if it is on the earlier version's side and no rewrite has told of a branch that early.
- **Why that is no weaker.** A file with no two versions has always passed with unlinked stints, and whoever makes a file can leave one version out.
- **What failed.** The first fix asked only the latest stint and each fork's later side. An independent model tester joined three honest parts so that only a stint between them showed a loss, and `verify` passed lost results that it had refused before. Every later stint is now asked, a stint before the lost one counts as on its side, and a rewrite excuses no result that comes after it in the file. The end of the test shows it.
- **Also mended.** A result was compared only with the last one for its epoch, and is now compared with every stint's.
- **Test.** `a_rollback_that_was_told_does_not_count_against_results_that_missed_restarts` in `crates/core/tests/proofs/forks.rs`, which fails without the fix. Its first draft had no trades, so no two versions differed and it showed nothing. Both of the tester's scripts pass, with their controls.
- **Cost.** `verify` keeps one fingerprint for each stint that gave a result, where it kept one in all.
