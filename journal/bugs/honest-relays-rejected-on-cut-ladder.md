# Honest relays were rejected where an update was cut inside a span

- **Found by** an independent model tester of proofs, with no fault. On fractional sizes, `qty > 1.25 WINDOW 10s EVERY 10s` had one result, and then every relay was shunned.
- **Cause.** A walk that ran out of room moved its end, and with one lane was sent as it stood. But the end decides whether a span is taken whole, and so whether its ladder is climbed.
  The verifier judged by the new end what the prover had written by the old.
- **Fix.** A cut walk only finds the end. The update is then proven again to that end (`forest/src/prove/cut.rs`). A verifier's limit on nodes holds as before.
- **Test.** `core/tests/proofs/cuts.rs` bisects the room until it has met every end, for nine selections, four windows and three kinds of cursor. Each update must verify, equal the one
  made for that end, and let a fresh relay go on. The older tests cut only at ends that were fixed beforehand.
- **A wrong guess.** The sweep first compared updates under different anchors, whose paths differ.
- **Cost.** An update of one lane that is cut is walked twice. Those are pieces of first windows and catch-ups, and live steps of over 256 KiB.
