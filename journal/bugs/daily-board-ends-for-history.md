# Daily bars ended at their second result

- **Found by** two independent model testers, of proofs and of history. `GROUP BY symbol WINDOW 390m EVERY 1d` ended as "history gone" though relays held its window.
- **Cause.** An update moved the start's table from the window before, so it took a window and a step of history.
- **Fix.** When the move cannot be made, the relay proves the window from nothing. The verifier takes that at any result, by the same check as a first window.
  A relay that has not heard of another's renewal is out of place, and no liar. One that names an earlier start to a subscriber who never renewed still is.
- **Test.** `core/tests/proofs/retention.rs` serves boards and random queries as late as their windows are kept.
- **Not taken.** The subscriber could begin anew upon a refusal. That costs a refusal and a round trip for each result, and recordings would have to say where it did.
- **What failed.** An independent model tester found that a subscriber of the last release rejected the renewal for ever, even where a relay only had yet to fetch the window before.
  A cursor with tables now says that it takes renewals, in a number that older relays ignore. Other cursors are served as they were.
- **Cost.** A first window's cursor has no room for that. So a relay that served such a subscriber its first window on a stream presumes it, and can be rejected once before the query ends as it used to.
