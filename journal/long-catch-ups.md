# Long catch-ups from remembered quotes

**Problem.** In [a tenth of the far crowd](tenths-with-quotes.md), two fifths of the subscribers were cut off for 60 s and took 30 s to return, where the goal is 10. The relays' machines were full for all that time.
Each who returned took about 415 kB and 10 ms of a relay, which is 3.7 times the bytes of a live minute. Relays remembered 11 s of quotes, so every such catch-up went by the directory.

I first guessed that proving was the cost. It is under 1 ms when each catch-up is one bundle. In a profile of a real relay, half of the time was the kernel's, and the rest was spread thinly over reading pages and sending. So the bytes had to fall.

## Options

These are the kB of a catch-up of 60 s in `audience.toml`, from `proofs catch-up` with 2,000 subscribers. In it a subscriber's queries share their frames.

| | Lists | One symbol | Candles | Alerts | Boards | Long lists | Mean |
|---|---|---|---|---|---|---|---|
| By the directory | 323 | 50 | 41 | 8.3 | 356 | 1,955 | 190 |
| From remembered quotes | 121 | 44 | 34 | 2.8 | 356 | 289 | 80 |

A relay proves each query's long catch-up by itself, away from the live threads, so a query of one symbol would pay a signature for every step. One of under three lanes therefore still goes by the directory.

Keeping only the edges of whole seconds would take a tenth of the memory, but steps that are not aligned end at every edge. An edge takes 0.6 MB in this market.
So a relay lends memory by the most queries that it has held, and members and witnesses keep none. The present count would not do, since a relay's leases run out during the very cut that the memory is for.

## On real processes

One run of each had 3,000 far subscribers on two relays, of whom 1,202 were cut off for 60 s. The machine was shared, at load averages of 70 and 110, and the second build has other changes too.

| | 1747ba24 | With remembered quotes |
|---|---|---|
| Sent in the seconds of the return, Mbit | 3,020 | 1,430 |
| The relays' processor time above the usual, s | 8.1 | 4.5 |
| Until 99% were on time, s | 2.3 | 1.3 |
| A relay's memory, MiB | 1,162 | 1,512 |
