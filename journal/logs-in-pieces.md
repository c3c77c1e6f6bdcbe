# Long logs of amendments come ahead in pieces

A lane's log is a hash chain, and a relay can prove a lane only against a recent head. So one update had to show every notice from its window to the present, and was refused past about 790,000 records.
[The earlier decision](amendments-without-a-new-format.md) weighed other designs. This one changes nothing that is signed or stored.

## Decision

**A subscriber keeps verified runs of each log, and a proof passes over them.** A *piece* is an update that covers no epoch. It opens the query's lanes only for their logs, under a signed head, and reaches further back than the piece before.
The cursor names the *stretch* of edges that is held, so any relay can carry on.

| Rule | Why |
|---|---|
| Every piece leads to a signed head by itself | No false byte is kept. Frames that only continue one proof would let a liar fill any memory |
| A run is used only where the chain reaches its first digest, and the chain goes on from its last | A run of another history cannot lead to the signed root, so soundness needs no rule about histories |
| A piece opens every part that its query could need up to a stated edge, and later notices are dropped | One stretch serves a first window, a renewal and the following parts of an interval. A million later notices take no memory |
| A piece that builds on nothing replaces a stretch only after a stop of the exchange, or after 512 epochs | A rollback, or a long rest, needs a new start. Two racing relays, or a liar, cannot keep undoing each other |
| Pieces earn grace only in a first window, and for 5 s in all | A relay that trickles them cannot hold a subscriber |
| A relay sends pieces only where it would have refused | No other proof changes by a byte |

## How a subscriber says that it takes them

The order in this paragraph is [superseded](one-version-on-every-link.md). Subscribers upgrade before relays, and a relay of 0.4.0 rejects any new request, flag or field. Of a Want's counter it asks only that it rises, so the top four bits now hold a revision.
That adds 4 bytes to a Want. A first datagram keeps its bare counter, because a swamped relay's packet filter drops by that.

## What failed

- **A catch-up that followed its held lanes to an earlier moment could not use the stretch,** and was refused. The property test found it. A stream with a stretch now always proves against the newest head.
- **On real processes the first build gave a result only every 10 s or more.** A first window's pieces had grown with the log that each repeated. With the log held they shrank to 256 kB, and both sides read 900,000 records again for each. They now grow with the held records too.
- **The byte budget's samples counted all later notices as ten epochs' traffic.** This was found by reading, and has no test. Samples now leave those out.

## Costs

A subscriber keeps the records of its window until its result has come. Each disturbing amendment drops them, as it drops the window.
A relay of 0.4.0 cannot read a cursor that names a stretch, so a subscriber names one only to a relay that has sent it a piece.
