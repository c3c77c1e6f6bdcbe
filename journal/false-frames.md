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
Proving the upgrade's epoch would take a new kind of proof in the trusted crate. The board now renews as a very long window does, keeping only the total of what has entered. An honest relay moves it to tables before it has to renew,
unless its first result is from before the upgrade, as that of a resumed board is.

With 50 symbols and 608 steps it holds 0.98 MB, against 9.1 MB. What is left is the first window's spans, which do not grow with the steps.

### A renewal cannot be cut

With every symbol trading in every epoch, a renewal took 2.0 kB a lane for a window of 30 s, and 3.1 to 4.0 kB for an hour. A day would take about 6 kB, which is scaled. Format 1 allowed 50,000 symbols,
and a real board of 40,000 passed the 64 MiB of a frame. Every relay would send that same frame, so the board would never move again.

| Option | Verdict |
|---|---|
| Let a renewal come in pieces | A cursor would go back within one update, in the format and at both ends |
| The relay refuses | The query ends, though it can be proven |
| **Above 8,192 lanes the subscriber begins anew, as at a change of clocks** | A first window comes in pieces already. No format changes |

The board of 40,000 is then exact (`upgrade.rs`, with `--ignored`). A relay that has not yet heard of the new cursor may still send its renewal, which is wasted, or rejected if it is too long. That part was not run over a network.

## Left open

- Empty nodes cost a query of one lane 0.43 to 0.45 s, of 100 lanes 0.63 to 0.74 s, and of 400 or more 1.39 to 1.43 s (three runs, a busy machine). True proofs have up to 3.6 million of the 8.4 million
  nodes allowed, so a tighter limit gains at most half, and risks locking a subscriber out. More would need shorter updates, or each lane's path before its tree, which is a new format.
- Each piece of a first window opens every lane, at 1.1 to 1.8 kB for a busy one. So a board by lanes of some 37,000 busy symbols or more can still overflow a frame.
- On a feed of over 16,384 symbols, false eras can still fill a frame with rows, which takes [2 s](bugs/false-proof-takes-time-and-memory.md).
- The trusted crate grew by 45 lines.
