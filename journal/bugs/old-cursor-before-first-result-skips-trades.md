# A cursor of the first release lost its first window's trades

- **Found by** an independent tester of upgrades, a model.
- **How it showed.** 2,000 trades that nobody had seen were called `repeated`.
- **Cause.** That release saved a place just before the first result, and its cursors were presumed to follow one.
- **Fix.** A place with no size claims no earlier result, so the window comes whole, with `reset`, as it did in that release.
- **Test.** `a_place_of_the_first_release_claims_no_earlier_result` in `crates/client/tests/cursor_file.rs`, and its twin in `python/tests/test_resume.py`. They
  replace two that asserted the presumption.
- **Cost.** After that upgrade, the first result repeats the trades that were seen, and is marked `reset`.
