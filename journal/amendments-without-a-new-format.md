# Many amendments are served without a new signed format

A lane's log of amendments is a hash chain, and a relay can prove a lane only against a recent head. So a proof of an old result shows every later notice of its lanes.
The prover refused an update past 262,144 notices and rows, which three files of busts could reach.

## Decision

**Heads, logs and stored files keep their format.** The old limit was the prover's own guess, far below what 0.4.0's verifier accepts.
The prover now counts bytes and work as the verifier does, and refuses only past three quarters of either. Subscribers of 0.4.0 verify these proofs unchanged.

| Query | The old limit | The new limit, by calculation |
|---|---|---|
| An old interval of thousands of symbols | 262,144 later notices | About 1.2 million, which take 48 MiB |
| An old interval of one symbol | The same | About 396,000 later pages that amend it |
| A filtered query of one symbol's `amended_trades` | 262,144 records in its window | About 790,000, or 48 MiB of them |
| A board of `amended_trades` | From 87,400 amendments | From about 400,000, if each is alone in its notice |

One run checked the third row: a first window with 790,528 records took 5.6 MB and verified, and one with 811,008 was refused. 0.4.0's `watch` followed a board through 96,000 busts.

**That is still the limit for a subscriber of 0.4.0.** Later ones get longer [logs in pieces](logs-in-pieces.md).

## What was weighed

Only the last was built, and later.

| Design | Why not |
|---|---|
| A log that is a Merkle tree or a skip list | It changes signed heads, so every relay and subscriber must upgrade before the next bust. Existing chains would stay linear, and records inside a window would still fill a frame |
| Showing only the market's log | It helps only where one page amends many symbols, and the bars of a symbol are only in its own log |
| Proving against an old head | Nodes do not store old directories |
| Sending a log in pieces, newest first | This is the way to remove the limit, and it changes nothing that is signed or stored |

A piece would take each lane's verified digest back to an earlier edge, and the cursor would name that edge. It needs a new kind of update that brings no epoch, a way for a subscriber to say that it takes one,
and a rule by which such pieces count as progress without letting a relay hold a subscriber. Since it only adds to the messages, nothing done now makes it harder later.
