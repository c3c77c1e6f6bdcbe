# Stale subscribers' searches kept a shared link full for good

- **Found by** the simulation, when [false alarms](../false-alarms.md) were studied.
- **How it showed.** A hundred subscribers behind a queue of 600 ms, at 60% use, never recovered from a cut of 300 ms or 5 s (seeds 101 and 102).
- **Cause.** Each asked four relays a second, and the Wants and cookies alone were twice their usual packets.
- **Fix.** Once three different relays in a row return cookies 300 ms slower than the quickest ever, steps and repairs are 1.25 s apart, and the first step waits as long. One quick cookie ends that, and so do 20 s without a slow one.
- **Test.** `the_searches_of_those_behind_a_deep_queue_let_it_drain` in sim/tests/crowds/collapses.rs. On seeds 400 to 409, 774d0a4 recovered in none of 20 runs, and all now do in 9 to 17 s.
- **With real processes.** A hundred `watch` processes and 60 relays met through one `tbf` queue of 600 ms that counted packets both ways, at 60% use. After a cut of 5 s, 774d0a4 had nobody on time for as long as it was watched, 60 s and 40 s, and the fix had everybody after 10 s and 8 s. Without the cut all stayed on time. With only the way down limited, 774d0a4 recovered in 4 s.
- **Tried.** Slowing the steps alone recovered in 16 to 21 s on those seeds. With repairs at 1.5 s and the first step at 1 s it took 9 to 13 s. Both were then set to the steps' pause.
- **Cost.** Three relays that are slow on purpose can slow a search to 0.8 steps a second, until a quick one answers. Subscribers by stream get no cookies, and behind a queue of 50 ms none is slow, so neither gains: the latter take 8 to 32 s to recover from a cut of 5 s, where 774d0a4 did not within 40 s in four runs of ten.
