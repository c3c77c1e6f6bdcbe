# The crowd tests' known misses hid failures

- **Found by** an independent model reader of the tests.
- **How it showed.** A listed run passed with any failure that began with the same word, and its later checks never ran.
- **Cause.** A miss was a panic, matched by its text.
- **Fix.** A limit on speed is now noted without ending the run. A listed miss has a numeric ceiling, and no panic is excused. That showed at once that in two listed runs the stopped readers were not fresh when the run ended. They are now watched until they are.
- **Test.** `a_listed_run_fails_past_its_ceiling_for_another_figure_and_for_any_panic` in sim/tests/crowds/misses.rs.
- **Cost.** Every fix to delivery moves every run, and seed 0 had been chosen for passing. So some of its runs that met their limits at 774d0a4 no longer did. Each was run on other seeds, with each fix switched off in turn.

| Run | Limit | 774d0a4: mean (worst) | After the first fixes | Seeds | Verdict |
|---|---|---|---|---|---|
| A tenth cut off, far, by datagram | 10 s | 3.0 (7.7) | 3.7 (23.1) | 110–149 | A regression, [now fixed](broken-trains-keep-a-short-queue-full.md) |
| A tenth behind a narrow link, mixed | 10 s | 4.0 (6.3) | 4.5 (10.1) | 110–149 | The same |
| Stayers who turn stale when a site dies | 7 | 66 (178) | 63 (156) | 110–149 | Noise. Seed 0 went from 63 to 90, and is 68 without the policer's fix |
| Undisturbed p99, mixed, short queue | 250 ms | 205 (263) | 195 (220) | 110–149 | Noise. Seed 0 went from 226 to 250.1 |
| One user takes all, mixed, by stream, processor | 5 s | 3.8 (22.6) | 3.7 (22.6) | 0–29 | Noise |
| Everyone cut off for 30 s, far, by stream | 15 s | 15.7 (27.0) | 16.7 (33.7) | 300–309 | Noise. It is now 14.5 (16.5) |
| A halt of 3 s, far, by stream, packets | 3 s | 2.7 (3.7) | 2.9 (3.4) | 300–324 | A regression from the fix for [slow handshakes](slow-handshake-blocks-failover.md). It is now 2.7 (3.2) |

All of these runs recovered. The case of one user watches 60 subscribers, so three retransmissions in a second count as trouble. In the run that I traced, of 12.9 s, the relay had no queue and the late results were scattered.
It had lasted so long for [a joiner's sake](two-silent-relays-pass-for-a-crowd.md).
The fix for the halt moved one listed run, of one honest relay among others that are 3 s behind, from 30.5 to 31.2 s, and its ceiling from 31 to 31.5. On seeds 20 to 79 its mean is 22.9 s before, after and at 774d0a4.
