# Opening a held span once for all subscribers

**Problem.** Lists with a full sliding window took over half of the proving in `weekday.toml`. Each subscriber's [leaving edge](leaving-edge.md) was read from the pages, written, parsed again and [packed](packed-numbers.md) by itself.
In a profile, packing was three fifths of that and finding the records two fifths. Yet four in five of the spans had just been opened for somebody else.

**What stood in the way** was the code, which adapted from one span to the next. No two subscribers had the same bits for the same span.

| Option | Verdict |
|---|---|
| Keep the usual bytes, and pack them for each subscriber | No change of format, but it leaves the larger part. Not built |
| Keep each lane's bytes with its page | They would stay for a minute after their one second of use, at an estimated 100 MB. Not built |
| A table for each thread | By count, four threads would make about 18,000 openings where one table makes 11,000, and a miss is most of the cost. Not built |
| **A run of bits for each span, in one table for the node** | Built |

A run starts with fresh models and ends with its byte. The verifier only repeats what it did before, so an edge of one run is still valid, and unpacking still comes before the usual check and can pass no false proof.

An opening's shape depends on the subscriber's step and phase. A key for every shape would have split the crowd by phase, though nearly all phases have one shape. So the table keeps the spans that an opening shows, and each taker checks that it would
have shown the same. The same list tells it which spans are left held, so a hit reads no page. The key has the start of the child's digest, so that no other history's span is taken.

**Gain.** `proofs serve weekday.toml 12000 26`, once each on a busy machine:

| | Before | After |
|---|---|---|
| µs for a frame of two lists | 52 | 30 |
| Of that, leaving edges, in samples | 5,949 | 2,141 |
| Bytes a second of those lists, for a subscriber of the whole mix | 851 | 853 |

I had expected 3% more bytes in the edges from the cold models, and it is about 0.7%. What is left is the spans of quiet symbols, which one subscriber asks for, and which are read from disk.
