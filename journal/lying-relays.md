# Liars that are worth catching

The proxy below was replaced by a liar inside the relay, which lies on every transport and [runs in the simulation](simulation.md). The fork for all who are waiting is unchanged.

## The problem

A liar that flips bytes tests only the decoder. The lie that matters is well formed, agrees with itself, and differs
from the truth in one trade that the victim asked about. It must be told for any query, at 400,000 trades a second, to
thousands of subscribers at once, and with no branch in the honest relay.

## Options

Only the last was built. The others were dropped for the reasons given.

| Option | Why not |
|---|---|
| Parse the honest proof and edit a leaf | A third walker of the proof format, which must follow each change to it. It cannot lie to a query that is answered from summaries without rebuilding those too |
| Keep a whole second forest, doctored by a fixed rule | Doubles the disk and the rebuilding, and the rule may never touch a given victim's trades |
| Fork the feed for each victim | Indexing and hashing a full epoch takes over 10 ms, so 3,000 victims would wait half a minute |
| Fork once for all who are waiting | Chosen |

The liar is a proxy. When it is time to lie, it holds the honest update and queues the victim. One thread takes the whole queue,
finds a matching trade for each victim, applies all edits to one fork of the newest epochs, and runs the real prover on it.
The slower a fork is, the more victims share the next. It reaches back at most 64 epochs or about 150,000 trades, and a
victim with no match there gets the truth and is tried again at its next update.

## What building it taught

- **A quiet market makes some lies true.** An old proof under a new label is the right proof if nothing has traded, and a
  doctored time or ref does not change a table of totals. So a lie is sent, and counted, only if it differs from the honest proof.
- **An invented symbol gave the game away.** The fork had one more lane than the genuine head, so the subscriber said "no such
  lane" before it hashed anything. Such a fork now goes out under its own forged head. A test requires that `drop`, `alter` and
  `forge` fail only on the root or the signature.
- **Stopping at the first hash tests little.** A fork differs from the truth in every digest above the edit, so almost any
  check rejects it. The proof tests therefore also splice each differing stretch of the false proof into the genuine one.

## At full rate

One run of the standard mix at 400,000 trades a second: 6,000 subscribers on two relays, one of which dropped trades for 8 s.
It was a 32-core machine under other load (load average about 40).

| | |
|---|---|
| Subscribers displaced | 3,033 |
| Lies rejected for the root, and for the signature | 1,811 and 621 |
| Left because a result was overdue | 457 |
| Longest wait of a displaced subscriber: p50, p99, max | 273, 515, 669 ms |
| Results checked; wrong, skipped or repeated | 405,188; none |

The 457 are a weakness of the liar. They most likely waited for a fork longer than their patience of 300 to 500 ms, and so were
never lied to. The fork has since stopped decoding its epochs twice; that was not measured.

The proxy costs three open files for each subscriber, and its CPU counts as the relay's, so a run with liars says nothing of relay cost.

## What a lie costs

On separate machines a liar took 2.0 cores, and an honest relay 0.57. I had guessed that indexing the doctored epoch was the cost. A profile showed another.
A view hands what it has gathered of the open page to its successor, so a fork found that gone, and read the page again: 16 epochs on average. It did so on the thread that serves subscribers, so many victims had left before their lie was ready.

Two relays with four threads each had 400 subscribers who stayed for 5 to 15 s, at 400,000 trades a second. The honest one took 0.14 to 0.21 core. Each row adds to the one before, and the first and third alternated.

| Liar | Cores | Lies rejected in 20 s |
|---|---|---|
| Before | 0.74, 0.57, 0.81 | 130, 54, 132 |
| A fork gathers only its own epochs, unless it ends the page | 0.70 | 211 |
| A relay's threads share one fork for each epoch | 0.40, 0.38, 0.34 | 195, 213, 222 |
| A fork does not merge each lane's old rungs ahead | 0.34, 0.32 | 215, 222 |

The lies are the same bytes as before. What is left is one decoding, indexing and rebuilding for each epoch that has a victim.
A fork of only the victim's symbols would be cheaper still, and was not built. Its sibling digests would be false too, so even a verifier that failed to hash some field would reject it.
