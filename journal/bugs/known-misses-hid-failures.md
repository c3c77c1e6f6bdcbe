# The crowd tests' known misses hid failures

- **Found by** an independent model reader of the tests.
- **How it showed.** A listed run passed with any failure that began with the same word, and its later checks never ran.
- **Cause.** A miss was a panic, matched by its text.
- **Fix.** A limit on speed is now noted without ending the run. A listed miss has a numeric ceiling, and no panic is excused. That showed at once that in two listed runs the stopped readers were not fresh when the run ended. They are now watched until they are.
- **Test.** `a_listed_run_fails_past_its_ceiling_for_another_figure_and_for_any_panic` in sim/tests/crowds/misses.rs.
- **Cost.** The fixes to delivery that came with this move every run, and seed 0 had been chosen for passing. Three of its runs that met their limits no longer do, and are listed:

| Run on seed 0 | Limit | Before | After |
|---|---|---|---|
| A tenth cut off, far, by datagram | 10 s | Met | 20.2 s |
| A tenth behind a narrow link, mixed, by datagram | 10 s | Met | 15.6 s |
| Undisturbed p99, mixed, behind a short queue | 250 ms | Met | 250.1 ms |
| Stayers who turned stale when a site died | 7 | 63, and 25 when first listed | 90 |
| A one-way cut of 30 s, mixed | 15 s | 30.4 s | 23.6 s |
| A lost relay's failover by stream | 500 ms | 512 ms | Met |
| Until the stopped readers are fresh | 11 s | Missed, and not measured | 34 and 39 s |

In the first two, all of the tenth stay late behind their own short queue. On seeds 2 to 5, 10, 20, 30 and 40 that case missed in no run of 32 after the fixes, and in one before, with 31 s.
The stayers' count was 77 before and 134 after on seed 5, so that may be a real loss. It was 68 and 38 on those seeds before the fixes for a [shared link](searches-keep-a-shared-link-full.md)
and a [policer](policer-hides-its-losses.md), which points at one of them. The tenth's test failed on seed 0 before those two, and the undisturbed one only with them. No single change was isolated.
