# What a subscriber cannot know

These faults stay open. Each has a test that is expected to fail.

## All of its clocks pause

In one run, a machine is paused for 10 s with all its clocks, and its relay is 10 s late from then on. In the other, nothing happens. Until the next nonce is answered, the subscriber reads the same bytes at the same clock readings, so it must give the same verdicts.

Only the length of that time can change, and it is up to four minutes. **A nonce on every renewal, with a bound that lasts 45 s, was tried.** It failed 13 of the simulator's 315 short tests.
Some only count nonces or packets. In others, results were still not fresh after an outage of the exchange had ended, a held nonce spoilt a good bound, and a failover took 3.5 s. That is a common harm in exchange for a rare one that it only shortens, so it was dropped.

Left to try: keep the long bound for deadlines, but let only a recent nonce make a result fresh, and ask for one at the first update after an outage.

## Time passes after the verdict

A process can be stopped between its last reading of the clock and its write, and a pipe can hold a line for any time. A further check only moves that gap.

## A kill comes between an effect and the cursor's write

A kill just before the application's effect and one just after it leave the same cursor. The next run must repeat the result or skip it, and it repeats it. A place that is stored with the effect has no such gap.

A power cut can repeat more: the results that came faster than the cursor was synced. A sync for each would end that, but a client could then take only as many results a second as its disk takes syncs. That was not tried.

## A cursor of 0.1.0

It is the same before a query's first result as after an earlier one. Holding back the first window's older trades would lose them in the first case.

## A JavaScript function loses a race

A function that awaits `next()` and reads the event looks the same whether or not anyone still waits for that function. Code that is compiled for ES2016 calls `then` just as `Promise.race` does, so a step that it has not read yet looks like one that lost a race.
