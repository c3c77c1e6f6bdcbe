# Trying to break format 2

A model that wrote none of it read every line of `crates/core` at b9b54ba, with the prover beside it. The questions were those of the
[first review](verifier-review.md): can a relay make a subscriber accept a wrong, skipped, repeated or falsely fresh result, panic, hang,
use much memory, or reject honest relays afterwards? Each finding was a failing test before it was fixed.

## A wrong result that verified

A table of format 1 has no last price, but a live subscriber reads its changes in format 2's encoding, which has one and writes the
turnover against it. The old digest does not cover that price. So a relay could move it, make up the difference in the turnover, and
still reach the signed digest.

A subscriber keeps the changes at its window's end and replays them at the start. The relay set the price in one update and took it
back in the next; replayed on a table that never had it, the second change removed the wrong turnover. A board accepted a VWAP of
102.148 where 100.963 was right. One such update alone made every honest relay's next update fail, for good. The wrong value needed a
window that ended before the feed's upgrade, as in a catch-up from an old cursor.

A price other than zero is now rejected there (dc3817f, `old_tables.rs`). The tests had missed it for two reasons. No test damaged an
update of an upgraded feed. And no change of one byte finds it unless a row's volume is zero, since the turnover must be changed to match.

**The rule that it broke:** all that a subscriber keeps from an update must be hashed, and not only all that it shows. Every other field that
lanes, chains, tables and tiles keep was checked against that rule, and holds.

## Other findings

| Finding | Measured | Now |
|---|---|---|
| A false table proof took memory before its root was compared, and a frame may be 64 MiB | 4 MiB took 134 MB as bars, 257 MB as rows and 101 MB as paths | Each under 32 MiB on a small feed. Rows are bounded by the head's lanes, so a feed of a million symbols still allows the 257 MB |
| A board never forgot a symbol. At 2<sup>20</sup> met, it would have rejected every honest update | After 68,000 expired symbols, 18 MB by tables and 118 MB with a filter, the prover's cache included | Under 64 KiB |
| A relay could keep back the answer to an old nonce until a query waited for the present, and so start it in the past. Its results were marked stale | Any of the newest 16 nonces would do | Only a nonce from at most 2 s before the query starts it |
| A relay could show eight other delegations, which push the one in use out of the keyring, and then show it again. The recorder left the repeat out | The subscriber's own recording failed with an unknown key | A delegation is recorded with the first update that rests on it |

The [audit](audit.md) found one more in this code: the news that a result had grown too old waited behind other queries' results. Driving the
stale timers by what had been taken was tried first. It put `stale` ahead of `started`, and ahead of results that were already marked, and six tests objected.
So the timers stay, and only the end of a fresh result's life passes the queue.

## Found nothing

- **Hashes.** No digest is truncated, and each hashed string has one reading, so choosing trades leaves an accomplice a collision of SHA-256
  to find. The two formats' chains of names share a tag, but sit under table digests whose tags differ.
- **Anchors.** Pairs alone lead from a signed root or node only to leaves, tables and tiles. A cut's seal is signed as a node, and proves no more than its epoch.
- **Following, ladders, renewal and eras,** by reading, and by `mixtures.rs`. That test lets a relay choose heads, cuts, bundles and changed bytes at once,
  on odd markets that upgrade at a random page, with windows of up to 7,000 epochs. Before the fix it found an honest relay locked out of such a board at seed 136, once
  some markets began with trades of no size. After it, 1,000 short markets and 100 long ones passed.

## Left open

- Only the verifier can make a result, but whoever holds an `Event` can overwrite its fields, `fresh` among them, as it could drop the event.
- A first window with a filter and a row for every symbol opens every lane that was ever listed, in one frame. By a count of bytes, and not a run, that
  passes 64 MiB at about 600,000 symbols.
- The crate has 5,593 lines without tests, comments and blank lines, where the aim was under 5,000. Format 1 takes 259 and the query language 657. It also
  signs heads and delegations, which no subscriber does.
