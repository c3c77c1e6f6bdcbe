# A tenth of the network, at the density of the whole

**Problem.** Two million subscribers must fit on about 1,200 cores, where [the earlier sizing](two-million.md) needed nearly 2,000. That puts 12,000 to 19,000 subscribers behind each machine's tunnel.

## What one machine could not answer

These ran the faults of `scale.toml` within 100 to 110 s, with 60 relays on one machine of 32 cores. Each is one run.

| Build | Subscribers; line | On time | Refused | What happened |
|---|---|---|---|---|
| 6400c78 | 20,000; far | Under 20% | Not recorded | It collapsed before the burst. The host withheld processor time in this run |
| b43e036 | 20,000; far | 88% | 0 | The burst made eight seconds late, and the site that was lost in it took 3.0 s at p99 |
| b43e036 | 50,000; loopback | 27% | 0 | It never recovered from the burst |
| b43e036 | 50,000; far | 4% | 38,426 | The line and the machine were full from the start |
| b43e036 | 110,000; far | 2% | 90,177 | The same |

Sixty relays take about 12 cores only to follow the feed, and three times that in the burst. So one machine cannot show the real market with 60 relays at any useful density.

## The question for separate machines

How many subscribers can one relay's machine and one subscribers' machine carry through the faults of `scale.toml`, with both hops far, and on how many cores?
The smallest run that answers it has a tenth of the whole run's machines, and 200,000 subscribers.
