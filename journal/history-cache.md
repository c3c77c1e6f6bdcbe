# Forgetting all that proofs had read

**Problem.** 100,000 subscribers of the standard mix never finished joining one relay with four cores. The threads that prove first windows
took 1.85 cores for good, and 39,000 subscribers were refused. Half of those threads' profile was `read_links`, which should run once for each symbol and page.

A first window with a price or size filter needs each page's links and ladders for its symbol, and makes them from up to 32 reads of the trades.
With many subscribers nearly every symbol is wanted through all five minutes, which passes the cache's 384 MiB. The cache then forgot everything, and the next
joiners read it all again.

| Option | Verdict |
|---|---|
| A higher fixed limit | A relay with few subscribers would fill it too, in time |
| Least recently used | Not built. A crowd touches every page all the time, so it would drop the newest as readily as the oldest |
| **Drop the oldest pages, and raise the limit by 16 KiB for each query** | Chosen. Every window ends at the present, so a newer page is in more of them |

The limit grows by at most 2 GiB, and not past a quarter of the machine's memory.

**Gain.** 20,000 subscribers of the standard mix's two filtered lists, as many as 80,000 of the whole mix have, joined one relay in 40 s. It is one run of
each on a busy machine, and the two halves of the change were not measured apart.

| | Processor time for first windows | Peak memory |
|---|---|---|
| Forget all at 384 MiB | 63 s | 966 MiB |
| The oldest go, and the limit grows | 38 s | 1,250 MiB |

What is left is flat: two fifths is the first reading of links, and most of the rest reads the matching trades.
