# Three contradictions in the manual were settled by rewording

Found by an independent model reader of the promises. Each was looked at again, to keep the stronger statement. None could be, so each is a known issue with an expected failure.

| The stronger statement | Why it is not kept | Test |
|---|---|---|
| A result comes once, even after a restart | An effect and the write of a cursor cannot be one step | `test_a_kill_between_a_results_effect_and_the_cursor_repeats_nothing` |
| After a resume, `added` repeats no trade | True but for a cursor of 0.1.0, which does not say whether a result came before. [Presuming one](old-cursor-before-first-result-skips-trades.md) lost trades | `test_nor_does_it_repeat_any` |
| JavaScript's events are those of `watch --json` | Both shapes of a resumed result are in 0.2.0's manual, so either change breaks programs that follow it | The last in js/test/resume.test.js |
| A wrong input file exits with 2 | 0.2.0's manual gives 1 for a recording that fails. A forger chooses which error it gets, so scripts must treat them all alike | `known_issue_a_file_that_is_no_recording_…` |
