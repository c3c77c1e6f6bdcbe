# Signing across the directory

**Problem.** Over half of one symbol's update was its path through the directory, and a quarter the head.

**Choice.** The exchange also signs nodes of the directory: the first 128 places one by one, and each later octave in 64 nodes. That is 448 signatures for 4,096 lanes.
The verifier computes the digest, so the envelope is only the epoch, the serial and the signature. A leaf names the range that it covers, so its place means nothing, and the cut's shape
is no part of the format. One symbol's update fell from 612 to 189 B ([method](small-proofs.md)).

Several queries due at once used the head, as each node would cost a signature check. [That has changed](costly-shapes.md#several-queries-of-one-subscriber) for up to eight. A cut is at most a tenth of its body, or it would double a quiet feed.

## Busy lanes first

Lanes were numbered by first trade. A new synthetic feed thereby numbers them almost by volume, which hid that an old one does not. So `desks-aged.toml` lists its symbols in random order and changes the busy ones.

At each page's end the lanes that traded take the first places, the busiest first. Every node works that out, so nothing is sent. On that market it takes one symbol from 250 to 189 B and a
watchlist from 9,503 to 8,031.

It also keeps idle lanes together, in blocks that are neither copied nor hashed. With 500,000 symbols listed and 10,000 trading, CPU was 1.03 to 1.07 times that of 10,000 alone, and history grew no faster.
**Memory missed** its aim of twice: a relay took 1,770 to 1,960 MiB against 575 once they were listed, and 1,050 with the allocator's huge pages off. Listing costs about 20 µs a symbol.

## Cost

7 to 9% of the feed, and 7 to 11 ms of CPU an epoch at the exchange. The cut travels with its epoch, so every result waits for it: 4.5 ms as first measured. It has since been given up to twelve threads, which was not timed apart.
Sending it after the head would spare only those who do not use it.
