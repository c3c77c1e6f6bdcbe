# A board of very many symbols could stall across the upgrade to format 2

- **Found by** reading, in [an earlier review](../false-frames.md).
- **Cause.** Above 8,192 lanes a subscriber begins anew in place of a renewal. Its relay went on to prove the renewal, and if that passed a frame, refused the query for good.
  And the lanes' even share of a piece could be less than their paths, so that pieces ended after a page.
- **Fix.** Both ends ask `Plan::begins_anew`, and the relay proves nothing more until it has the new cursor. A piece's room is counted beyond what its paths take.
- **Still open.** Each piece opens every lane, at 1.1 to 1.8 kB for a busy one. With about 37,000 or more, no piece fits a frame, and the query is refused at once as `over_limit` until its window starts after the upgrade.
- **Test.** `core/tests/proofs/frames.rs`.
