# `prev_close` ended with `history_gone`, although the relay held its window

- **Found by** an independent model tester of queries.
- **How it showed.** On a relay that keeps 28 s, `WINDOW 24s EVERY 8s` ended after one result. A new subscription got the refused result.
- **Cause.** The search for held spans descended into spans around the start of the window before. It proved nothing from them, but read their pages.
- **Fix.** The search skips every span that ends by the next window's start. A step that is longer than the retention still needs its gap, and such a query now [starts over](../starting-over.md).
- **Test.** `a_previous_close_needs_no_history_from_the_window_before` in core/tests/proofs/retention.rs.
- **Cost.** None. The proofs have the same bytes.
