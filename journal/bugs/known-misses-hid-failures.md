# The crowd tests' known misses hid failures

- **Found by** an independent model reader of the tests.
- **How it showed.** A listed run passed with any failure that began with the same word, and its later checks never ran.
- **Cause.** A miss was a panic, matched by its text.
- **Fix.** A limit on speed is now noted without ending the run. A listed miss has a numeric ceiling, and no panic is excused. That showed at once that in two listed runs the stopped readers were not fresh when the run ended. They are now watched until they are.
- **Test.** `a_listed_run_fails_past_its_ceiling_for_another_figure_and_for_any_panic` in sim/tests/crowds/misses.rs.
- **Cost.** None.
