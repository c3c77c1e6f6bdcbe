# An oracle that shares nothing with the product

## The problem

A proof that verifies is not thereby right. Prover and verifier ask one module, `proof/pass.rs`, which nodes to open,
so a mistake there makes an honest proof of a wrong result, and every hash matches. Two such mistakes were found in
the first minutes of testing ([verifier-review.md](verifier-review.md)). Only a separate computation can see them.

It also has to keep up. The standard run holds about 145 million trades and, at 18,000 subscribers, 3 million results
over windows of up to 3,000 epochs.

## Options

| Option | Cost on the standard run | Fate |
|---|---|---|
| Scan the window for each result | By estimate, millions of trades for each of millions of results | Kept as the test of the oracle, on small markets |
| A tally for each symbol and epoch, summed over the window for each result | By estimate, some billions of merges, and no help with filters | Not built |
| Running sums, or two stacks | Constant a result | Not built: they are the product's own methods, and could share its mistakes |
| Tallies for each epoch under a plain range tree, made afresh for each query text | Measured below | Chosen |

Trades lie in runs of one symbol, epoch and side, sorted by quantity, at 32 bytes each: sequence number, price,
quantity and a hash of the other fields. A run whose lowest and highest price both pass gives its kept tally, and any other is
scanned. The swarm keeps a 64-bit fingerprint of each result. Subscribers with the same query text share one computation.

Each piece is done differently from the product on purpose. Queries are split into words and matched as slices, where
the product has a lexer. Comparisons stay comparisons, where the product folds them into inclusive bounds. Turnover is
summed in two halves and divided as a big integer; VWAP rounds the magnitude, where the product rounds a floor. The
test's scan rounds a third way, by picking the nearest of three candidates, and reads queries with the product's parser,
so the two readings also check each other.

## What it cost

On the standard workload with 18,000 subscribers, filling the oracle and checking all 3,436,853 results took 11 s, and the
process peaked at 5.9 GiB. That is one run, on a 32-core machine with a load average of 23 to 40.

The first version put every run into an ordered map under one lock, and summed the table of all symbols on one thread. The
check then took 28 to 49 s at 5,000 subscribers on a busy machine, and 11 s once both ran in parallel (1cced69).

The query fuzzer found the oracle's one bug so far: it refused a threshold of 51 digits that the product accepts.

## Limits

It trusts the acknowledgements for each trade's time and number. A fingerprint catches mistakes, and would not stop
someone who searched for a collision.
