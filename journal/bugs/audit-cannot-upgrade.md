# The audit's upgrade failed from both releases

- **Found by** a model that ran `--old` on each release before 0.3.0.
- **How it showed.** From 0.2.0 the audit crashed. From 0.1.0 it called three first results wrong, which said that none of their trades were repeated.
- **Cause.** Both faults were the audit's. It took every old release for the first, so it issued credentials that relays of 0.2.0 already have. And it still presumed
  that a cursor of 0.1.0 follows a result, which [was itself a bug](old-cursor-before-first-result-skips-trades.md).
- **Fix.** It tells the releases apart, and expects only a client of 0.1.0 to be refused. The one result that is due at such a cursor may give `repeated` as 0 or as the true number. Every other must give the true one.
- **Wrong guess.** That this result always gives 0. `watch` knows better from its output file or `--after`.
- **Test.** `.ci/audit --old PATH` with each release, which CI does not build.
