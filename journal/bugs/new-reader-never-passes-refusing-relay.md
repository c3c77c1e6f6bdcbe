# A new reader of `serve` never got past a relay that refused its query

- **Found by** an independent model tester of the fixes to `serve`.
- **How it showed.** With the preferred relay 60 ms away and refusing, a second reader of a `SELECT *` got nothing in 20 s.
- **Cause.** The fix for [another reader's rhythm](new-reader-ended-for-anothers-rhythm.md) closed the subscription at any refusal. The reader then began again at the same relay, for a later epoch.
- **Fix.** Only `history_gone` or the query's end gives the rhythm up, and the subscription then starts at the present by itself, once.
- **Test.** `a_new_reader_gets_past_a_relay_that_refuses` in cli/tests/commands/serve/sharing.rs covers the path. It has no delay, and was not seen to fail without the fix.
- **Cost.** None.
