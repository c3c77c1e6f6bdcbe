# What a false frame can cost

A proof is hashed from its leaves up, so nothing is known to be false until its end, and no stale timer runs meanwhile. [The verifier's review](verifier-review.md) left a frame of empty nodes that took 4.7 s.
Reading each loop that runs before a signature is compared found four more. These are single runs of a false 64 MiB frame, in the test profile on a busy machine (`work.rs`):

| The frame is full of | Before | Now | By |
|---|---|---|---|
| Empty nodes, for a query of one lane | 6.1 s | 0.35 s | At most 2<sup>21</sup> nodes and 2<sup>14</sup> for each lane, up to 2<sup>23</sup> |
| Rungs | 3.1 s | Under 1 ms | Eight bytes of them count as a node, before they are read |
| Paths that name one leaf | 6.6 s | Under 1 ms | At most 128 nodes for each leaf |
| Lanes | 1.7 s and 604 MB | Under 1 ms and 1 KB | No more than the signed head has |
| Eras, each of which lists every symbol again | Not timed | Under 1 ms | An era ends only with over 16,384 rows, as every node builds it |

| Option | Verdict |
|---|---|
| Check in slices, with timers between them | The walk is one recursion, which is what lets it be compared with the prover's by eye |
| A shorter frame for each kind of query | One true epoch may take 48 MiB, for any query that reads trades |
| More bytes for each node | The leanest true trades have under five, so it would gain a factor of two |
| **A limit on nodes that follows the lanes** | The prover already ends an update by each lane's bytes |

A limit that a true proof passes would lock a subscriber out of every relay. The leanest trades of 800 lanes took 3.6 million nodes in 26 MB, against the limit's 8.4 million. That test is run with `--ignored`.

## A board by lanes

A board of prices needs lanes while its window reaches back before an upgrade, whose epoch a subscriber does not know. So any relay may send lanes, and the board then kept a piece for each symbol and step.
Proving the upgrade's epoch would take a new kind of proof in the trusted crate. The board now renews as a very long window does, keeping only the total of what has entered. An honest relay moves it to tables before it has to renew.

With 50 symbols and 608 steps it holds 0.98 MB, against 9.1 MB. What is left is the first window's spans, which do not grow with the steps.

## Left open

- A query of 400 lanes or more, a board of prices among them, may take four times the first row's time, or about 1.4 s. That is scaled, and not measured.
- On a feed of over 16,384 symbols, false eras can still fill a frame with rows.
- The trusted crate grew by 45 lines.
