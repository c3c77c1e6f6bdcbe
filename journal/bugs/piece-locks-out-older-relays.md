# One piece of a log locked a subscriber out of older relays

- **Found by** an independent model tester of the proofs' fixes.
- **How it showed.** A subscriber lost its relay after one piece. Its other, plain query then got no result in 20 s from a healthy relay of 0.4.0.
- **Cause.** Its cursor named the stretch that it held, and such a relay refuses the whole request.
- **Fix.** A stretch is named only to a relay that has itself sent a piece.
- **Test.** A case in core/tests/proofs/amendments/pieces.rs. It was not run without the fix, and the tester's script was not run again.
- **Cost.** After a failover, the new relay does not at first know which pieces the subscriber holds.
- **Superseded.** Relays of 0.4.0 are [no longer supported](../one-version-on-every-link.md), so a cursor now names its stretch to every relay.
