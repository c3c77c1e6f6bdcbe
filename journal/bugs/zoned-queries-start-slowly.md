# Queries with a zone's name took a millisecond each to open

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** 3,000 took 2.5 s, against 0.04 s in the last release.
- **Cause.** The fix for zones' other names walks a century of changes of clocks, several times for each query.
- **Fix.** The walk is remembered by its anchor and step.
- **Test.** `beats_are_found_once_for_each_rhythm_and_never_taken_for_another_s` in session/src/zone.rs.
- **Cost.** None.
