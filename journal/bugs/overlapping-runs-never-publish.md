# A timer's runs on a long file stopped each other for ever

An independent model tester of publishing found it. Once comparing the file took longer than the timer's period, 27 runs in a row failed, and no row was published.

**Cause.** A run took the stream over before it compared a row. A run with the wrong input stopped a live one in the same way.

**Fix.** A run compares its input with what a survey shows, then takes the stream over, and then compares only the rows that came meanwhile.

**Test.** `publish::rivals::a_resumed_run_takes_the_stream_over_only_once_it_has_shown_its_rows` and `rows_that_the_earlier_run_adds_during_the_comparison_are_compared_too`.

**Cost.** None that was measured.

**With `--acks`.** An independent model tester of clients found that a second run with the same `--acks` is refused, although the manual let runs overlap. The lock on that file is as old as the flag, and the refusal loses nothing, so the manual now says so.
Taking the stream over first would stop the live run before the file could be checked, and a run that is frozen would keep the lock anyway. `a_resumed_run_takes_the_stream_over_only_once_it_has_shown_its_rows` has the case.
