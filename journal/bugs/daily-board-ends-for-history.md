# Daily bars ended at their second result

- **Found by** two independent model testers, of proofs and of history. `GROUP BY symbol WINDOW 390m EVERY 1d` ended as "history gone" though relays held its window.
- **Cause.** An update moved the start's table from the window before, so it took a window and a step of history.
- **Fix.** When the move cannot be made, the relay proves the window from nothing. The verifier takes that at any result, by the same check as a first window.
  A relay that has not heard of another's renewal is out of place, and no liar. One that names an earlier start to a subscriber who never renewed still is.
- **Test.** `core/tests/proofs/retention.rs` serves boards and random queries as late as their windows are kept.
- **Not taken.** The subscriber could begin anew upon a refusal. That costs a refusal and a round trip for each result, and recordings would have to say where it did.
- **Cost.** A subscriber of the last release rejects such an update, where it used to be refused. So subscribers upgrade first.
